//! What a long history costs a start, a blank machine, a penalty and a query. Every answer is compared
//! with the made-up life's, and the history leaves the page cache before each measurement.

use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use picket_api::proto::lnrpc::{FeeReportRequest, ForwardingHistoryRequest};
use picket_channel::{ChannelKey, CommitmentNumber, RetiredHtlc};
use picket_config::Config;
use picket_history::Entry;
use picket_testbed::{Action, Fault, Host, Service, Target};
use tokio::runtime::Runtime;

use super::table;
use crate::age::{self, Life, Rank};
use crate::{Age, Past, Scenario, Setup};

const PEERS: usize = 8;
const CHEATER: Rank = Rank(9);
const REVOKED: CommitmentNumber = CommitmentNumber(100);
const REPORTED: Rank = Rank(99);
const DAY_S: u64 = 24 * 60 * 60;
const QUIET_FOR: Duration = Duration::from_secs(20);
const DOWN_FOR: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(20);
const PAY_EVERY: Duration = Duration::from_millis(20);

#[derive(clap::Args)]
pub struct Sizes {
    /// The larger history. The smaller is a tenth of it. The disk needs 160 bytes an attempt
    #[arg(long, value_name = "N", default_value_t = 300_000_000)]
    attempts: u64,
    /// The closed channels of the larger
    #[arg(long, value_name = "N", default_value_t = 500_000)]
    closed_channels: u64,
    /// The rate from any host to any other
    #[arg(long, value_name = "N", default_value_t = 1_000)]
    mbit_s: u32,
    /// Measure only the larger, and print JSON
    #[arg(long, hide = true)]
    alone: bool,
}

type Figures = Vec<(String, f64)>;

impl Sizes {
    pub fn run(&self) -> Result<String> {
        if self.alone {
            picket_testbed::enter()?;
            return Ok(serde_json::to_string(&self.measure()?)?);
        }
        let mut rows: Vec<Vec<String>> = Vec::new();
        for tenths in [0, 1, 10] {
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["bench", "age", "--alone", &format!("--mbit-s={}", self.mbit_s)]);
            command.arg(format!("--attempts={}", self.attempts / 10 * tenths));
            command.arg(format!("--closed-channels={}", self.closed_channels / 10 * tenths));
            let printed = String::from_utf8(command.stderr(Stdio::inherit()).output()?.stdout)?;
            let figures = serde_json::from_str(printed.lines().last().unwrap_or_default());
            let figures: Figures = figures.context("a size was not measured")?;
            if rows.is_empty() {
                rows.extend(figures.iter().map(|(name, _)| vec![name.clone()]));
            }
            rows.iter_mut().zip(figures).for_each(|(row, (_, it))| row.push(format!("{it:.3}")));
        }
        Ok(table("history | none | a tenth | all", rows))
    }

    fn measure(&self) -> Result<Figures> {
        let mut figures = Figures::new();
        let mut note = |name: &str, figure: f64| {
            eprintln!("{name}: {figure:.3}");
            figures.push((name.into(), figure));
        };
        let age = Age { attempts: self.attempts, closed_channels: self.closed_channels };
        let scratch = tempfile::tempdir()?;
        note("Attempts, millions", age.attempts as f64 / 1e6);
        let (past, took) = timed(|| age.build(&scratch.path().join("past")))?;
        note("Building it, s", took);
        let since_s = past.end_unix_ms / 1_000 - DAY_S;
        let (htlcs, fees_msat, forwards) = expected(Life::new(age, past.end_unix_ms), since_s);

        let mut setup = Setup { heritage: Some(past.heritage.clone()), ..Setup::with_peers(PEERS) };
        setup.peers.iter_mut().for_each(|peer| peer.keeps_revoked_states = false);
        setup.layout.round_trips = [Duration::from_millis(2); 3];
        setup.layout.bits_per_s = Some(f64::from(self.mbit_s) * 1e6);
        let aged = Aged { scenario: Scenario::start(setup), past, runtime: Runtime::new()? };
        let [restarted, wiped] = aged.scenario.testbed.active().others();

        note("From a start to `/health/standby`, s", aged.restart(restarted)?);
        aged.scenario.hand_over_to(restarted);
        note("The first `FeeReport`, s", aged.cold(|| aged.fee_report())?.1);
        let (found, took) = aged.cold(|| aged.fees_of_one_channel(since_s))?;
        ensure!(found == fees_msat, "{} forwards were listed for {}", found.len(), fees_msat.len());
        note("One channel's forwards of the last day, s", took);
        note("Their number, thousands", found.len() as f64 / 1e3);
        note("The active's memory after that, MB", aged.memory_mb(restarted)?);
        let (found, took) = aged.cold(|| aged.cheats_htlcs(restarted))?;
        let is_right = found.len() == htlcs.len() && htlcs.iter().all(|it| found.contains(it));
        ensure!(is_right, "{} of a cheat's HTLCs were found for {}", found.len(), htlcs.len());
        note("Finding a cheat's HTLCs, s", took);
        let (exported, took) = aged.cold(|| aged.export(since_s))?;
        ensure!(exported == forwards, "{exported} forwards were exported for {forwards}");
        note("Exporting the last day, s", took);
        note("Its forwards, millions", forwards as f64 / 1e6);

        let ((), usual_ms) = aged.p99_ms_during(|| sleep(QUIET_FOR));
        let ((protected_s, whole_s, copying_ms), bytes) =
            (aged.wipe(wiped)?, aged.bytes(restarted)?);
        note("History on each host, GB", bytes / 1e9);
        note("A blank machine votes and can take over, s", protected_s);
        note("It holds all of the history, s", whole_s);
        note("That is, Mbit/s from both hosts", bytes * 8e-6 / whole_s);
        note("Through the node before, p99, ms", usual_ms);
        note("During the copy, ms", copying_ms);
        Ok(figures)
    }
}

/// The HTLCs of the revoked commitment, the fee of each recent forward that came in on the reported
/// channel, and how many recent forwards there are in all.
fn expected(life: Life, since_s: u64) -> (Vec<RetiredHtlc>, Vec<u64>, u64) {
    let mut forwards = 0;
    let (mut htlcs, mut fees_msat, cheater) = (Vec::new(), Vec::new(), CHEATER.key());
    for entry in life {
        match entry {
            Entry::RetiredHtlc { channel, htlc } if channel == cheater => {
                let htlc = postcard::from_bytes::<RetiredHtlc>(&htlc).ok();
                htlcs.extend(htlc.filter(|htlc| htlc.is_in(REVOKED)));
            }
            Entry::Forward(it) if it.unix_ms >= since_s * 1_000 => {
                forwards += 1;
                fees_msat.extend((it.incoming_scid == REPORTED.scid()).then_some(it.fee_msat));
            }
            _ => {}
        }
    }
    (htlcs, fees_msat, forwards)
}

fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
    let began = Instant::now();
    Ok((work()?, began.elapsed().as_secs_f64()))
}

struct Aged {
    scenario: Scenario,
    past: Past,
    runtime: Runtime,
}

impl Aged {
    fn cold<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<(T, f64)> {
        self.scenario.testbed.evict_history()?;
        timed(work)
    }

    /// Holds `target` down while the history leaves the page cache. Returns the fault, and when it ended.
    fn start_cold(&self, target: Target, action: Action) -> Result<(usize, Instant)> {
        let testbed = &self.scenario.testbed;
        let fault = testbed.inject(&[Fault::new(target, action, 3_600.0)])[0].id;
        sleep(DOWN_FOR);
        testbed.evict_history()?;
        let began = Instant::now();
        testbed.undo(fault);
        Ok((fault, began))
    }

    fn seconds_to_standby(&self, host: Host, began: Instant) -> f64 {
        while !self.scenario.passes(host, "standby") {
            sleep(LOOK_EVERY);
        }
        began.elapsed().as_secs_f64()
    }

    fn restart(&self, host: Host) -> Result<f64> {
        let (_, began) = self.start_cold(Target::Instance(host), Action::Kill)?;
        Ok(self.seconds_to_standby(host, began))
    }

    /// How many forwards `picket forwards --csv` prints.
    fn export(&self, since_s: u64) -> Result<u64> {
        let testbed = &self.scenario.testbed;
        let since = humantime::format_rfc3339(UNIX_EPOCH + Duration::from_secs(since_s));
        let arguments = ["forwards", "--csv", "--since", &since.to_string()];
        let mut export =
            testbed.command(testbed.active(), &arguments).stdout(Stdio::piped()).spawn()?;
        let rows = export.stdout.take().context("it is piped")?;
        let lines = Command::new("wc").arg("-l").stdin(rows).output()?.stdout;
        ensure!(export.wait()?.success(), "the export failed");
        Ok(String::from_utf8(lines)?.trim().parse::<u64>()? - 1)
    }

    fn fee_report(&self) -> Result<()> {
        self.runtime.block_on(async {
            let mut lnd = crate::api::lnd(&self.scenario, self.scenario.testbed.active())?;
            Ok(lnd.fee_report(FeeReportRequest {}).await.map(drop)?)
        })
    }

    fn fees_of_one_channel(&self, start_time: u64) -> Result<Vec<u64>> {
        self.runtime.block_on(async {
            let mut lnd = crate::api::lnd(&self.scenario, self.scenario.testbed.active())?;
            let mut fees_msat = Vec::new();
            loop {
                let request = ForwardingHistoryRequest {
                    start_time,
                    index_offset: fees_msat.len() as u32,
                    num_max_events: 50_000,
                    incoming_chan_ids: vec![REPORTED.scid()],
                    ..ForwardingHistoryRequest::default()
                };
                let page = lnd.forwarding_history(request).await?.into_inner().forwarding_events;
                if page.is_empty() {
                    return Ok(fees_msat);
                }
                fees_msat.extend(page.iter().map(|forward| forward.fee_msat));
            }
        })
    }

    fn archive(&self, host: Host) -> Result<picket_history::Archive> {
        let config = Config::load(&self.scenario.testbed.config_path(host))?;
        Ok(age::archive(&config.node_dir().join("history")))
    }

    /// No peer has a channel that old, so the lab makes the chain service's call on that host's files.
    fn cheats_htlcs(&self, host: Host) -> Result<Vec<RetiredHtlc>> {
        let breaches = [(ChannelKey(CHEATER.key()), REVOKED)].into();
        let found =
            picket_chain::retired_htlcs(&self.archive(host)?, &self.past.history, &breaches);
        Ok(found?.into_values().flatten().collect())
    }

    fn bytes(&self, host: Host) -> Result<f64> {
        Ok(self.archive(host)?.folded(&self.past.history)?.runs().map(|it| it.bytes() as f64).sum())
    }

    fn memory_mb(&self, host: Host) -> Result<f64> {
        let pid =
            self.scenario.testbed.worker(host, Service::Node).context("it has no instance")?;
        let peak_kb = procfs::process::Process::new(pid as i32)?.status()?.vmhwm;
        Ok(peak_kb.unwrap_or_default() as f64 / 1e3)
    }

    /// The seconds until it protects the node and until it is whole, and a forward's p99 meanwhile.
    fn wipe(&self, host: Host) -> Result<(f64, f64, f64)> {
        let Self { scenario, .. } = self;
        let (fault, began) = self.start_cold(Target::Host(host), Action::WipeDisk)?;
        let (whole_s, p99_ms) = self.p99_ms_during(|| self.seconds_to_standby(host, began));
        let protected = || scenario.testbed.faults()[fault].protected;
        Ok(((scenario.eventually("protection", protected) - began).as_secs_f64(), whole_s, p99_ms))
    }

    /// Each peer pays the next meanwhile, one payment at a time.
    fn p99_ms_during<T>(&self, work: impl FnOnce() -> T) -> (T, f64) {
        let is_over = &AtomicBool::new(false);
        let pay = |from| {
            let mut times = Vec::new();
            while times.is_empty() || !is_over.load(Relaxed) {
                times.push(self.scenario.time_forward(from, (from + 1) % PEERS));
                sleep(PAY_EVERY);
            }
            times
        };
        scope(|threads| {
            let payers = Vec::from_iter((0..PEERS).map(|from| threads.spawn(move || pay(from))));
            let outcome = work();
            is_over.store(true, Relaxed);
            let times = payers.into_iter().flat_map(|it| it.join().expect("each payment settles"));
            let mut times = Vec::from_iter(times);
            times.sort();
            (outcome, times[times.len() * 99 / 100].as_secs_f64() * 1e3)
        })
    }
}
