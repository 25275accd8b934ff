//! One run of a workload: set-up, load, drain and audit.

mod audit;
mod cheats;
mod control;
mod driver;
mod faults;
mod floor;
mod invoices;
mod meeting;
mod progress;
mod recorder;
mod sampling;
mod setup;
mod transcript;
mod wallet;
mod watching;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use cpu_time::ProcessTime;
use picket_peers::{Event, Observation};
use picket_testbed::Struck;

use self::driver::Driver;
use self::transcript::Transcript;
use crate::load::arrivals;
use crate::load::population::Population;
use crate::record::{Cheat, Record};
use crate::{Cluster, Measure, Node, Part, Report, Seconds, Setup, Workload};

/// How to run a workload.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Options {
    /// The node under test.
    #[command(flatten)]
    pub node: Node,
    /// Print the rate and the faults every second
    #[arg(long)]
    pub progress: bool,
    /// Write what the peers and the chain saw, unjudged, into this folder
    #[arg(long, value_name = "FOLDER")]
    pub transcript: Option<PathBuf>,
    /// Run this shell command in the lab's network, from the load's start to the drain's end
    #[arg(long, value_name = "COMMAND", requires = "transcript")]
    pub client: Option<String>,
    /// With --attach: play this part of the peers, as in 2/4, once all parts are ready
    #[arg(long, value_name = "N/OF", requires = "attach", conflicts_with = "transcript")]
    pub part: Option<Part>,
}

/// Runs `workload` and judges it. Unless it attaches to other machines, the caller must be inside
/// [`picket_testbed::enter`] or [`picket_testbed::isolated`].
pub fn run(workload: &Workload, options: &Options) -> Report {
    run_beside(workload, options, |_, _| {})
}

/// As [`run`], while `beside` acts on the cluster. It is told when the load starts.
pub fn run_beside(
    workload: &Workload,
    options: &Options,
    beside: impl FnOnce(&Cluster, Instant) + Send,
) -> Report {
    let recorded = catch_unwind(AssertUnwindSafe(|| {
        let mut record = record(workload, options, None, beside)?;
        control::find_usual_times(&mut record, options);
        Ok(record)
    }));
    match recorded.unwrap_or_else(|_| Err(anyhow!("the lab panicked; see its standard error"))) {
        Ok(record) => Report::of(&record),
        Err(error) => Report::not_run(&error),
    }
}

/// What the driver hears while it plays the load.
enum Input {
    Seen(Observation),
    /// The faults of one moment have struck.
    Struck(Vec<Struck>),
    /// A peer is about to cheat.
    Cheating(Cheat),
}

/// Converts between instants and seconds from the start of the load.
#[derive(Clone, Copy)]
struct Clock(Instant);

impl Clock {
    fn seconds(self, instant: Instant) -> Seconds {
        (instant - self.0).as_secs_f64() - (self.0 - instant).as_secs_f64()
    }

    fn instant(self, moment: Seconds) -> Instant {
        self.0 + duration(moment) - duration(-moment)
    }

    fn now(self) -> Seconds {
        self.seconds(Instant::now())
    }

    fn left_until(self, moment: Seconds) -> Duration {
        duration(moment - self.now())
    }

    fn sleep_until(self, moment: Seconds) {
        thread::sleep(self.left_until(moment));
    }
}

/// `seconds`, kept between none and a year so that it can be added to an instant.
fn duration(seconds: Seconds) -> Duration {
    Duration::from_secs_f64(seconds.clamp(0.0, 365.0 * 86_400.0))
}

fn record(
    workload: &Workload,
    options: &Options,
    replayed: Option<&control::Ends>,
    beside: impl FnOnce(&Cluster, Instant) + Send,
) -> Result<Record> {
    ensure!(
        options.node.attach.is_none() || workload.faults.is_empty(),
        "the lab cannot strike hosts on other machines; remove [[faults]] and strike them yourself"
    );
    let (began, whole) = (Instant::now(), workload);
    let workload = &options.part.into_iter().fold(whole.clone(), Workload::in_part);
    let population = Population::draw(workload);
    let arrivals = arrivals::schedule(workload);
    let mut record = Record::new(workload.clone(), population.clone());
    record.samples = sampling::rehearsals(&record);
    setup::check_fit(&record)?;
    let (inputs, heard) = mpsc::channel();
    let observations = inputs.clone();
    let setup = setup::describe(&record, options.node.clone());
    let transcript = options.transcript.as_deref().map(Transcript::create).transpose()?;
    let (setup, wire) = (Setup { reports_wire: transcript.is_some(), ..setup }, transcript.clone());
    let cluster = Cluster::start(setup, move |seen| {
        wire.iter().for_each(|transcript| transcript.observe(&seen));
        if !matches!(seen.event, Event::Received(_) | Event::Wire { .. }) {
            observations.send(Input::Seen(seen)).ok();
        }
    })?;
    setup::take_places(&cluster, &record)?;
    if workload.default_limits {
        wallet::fund_to_reserve(&cluster, workload)?;
    }
    if let Some(part) = options.part {
        let (together, run) = meeting::meet(&cluster.chain, part, whole)?;
        record.met = Some((run, whole.expect.clone()));
        thread::sleep(together.saturating_duration_since(Instant::now()));
    }

    let rehearsing = record.samples.last().map_or(0.0, |first| -first.at_s);
    let warming = duration(workload.warm_up_s - rehearsing);
    thread::sleep(warming);
    let clock = Clock(Instant::now() + duration(rehearsing + 0.1));
    record.costs.set_up = -clock.seconds(began + warming);
    let lab_cpu = ProcessTime::now();
    let (cluster, population) = (&cluster, &population);
    let requests = transcript.as_ref().map(Transcript::listen).transpose()?;
    let client = match &transcript {
        Some(transcript) => transcript.begin(cluster, &record, clock, options.client.as_deref())?,
        None => None,
    };
    let (readings, refused_cheats) = thread::scope(|scope| {
        scope.spawn(|| beside(cluster, clock.0));
        if let Some(requests) = requests {
            scope.spawn(|| invoices::serve(requests, &cluster.swarm, clock, workload.duration_s));
        }
        let faults = scope.spawn(|| faults::strike(cluster, workload, clock, &inputs));
        let cheats =
            scope.spawn(|| cheats::broadcast(cluster, workload, population, clock, &inputs));
        let floor = scope.spawn(|| floor::measure(cluster, workload, clock));
        let counters = scope.spawn(|| watching::counters(cluster, workload, clock));
        let driver = Driver::new(cluster, workload, population, clock, &mut record, replayed);
        driver.play(&arrivals, &heard, options.progress);
        record.costs.crypto_floor = floor.join().expect("the floor is timed");
        record.counters = counters.join().expect("the active is watched");
        (faults.join().expect("faults strike"), cheats.join().expect("peers cheat"))
    });
    record.ineffective.extend(refused_cheats);
    record.costs.lab_cpu = lab_cpu.elapsed().as_secs_f64();
    transcript.map(|transcript| transcript.end(cluster, &record, clock, client)).transpose()?;
    if workload.expect.contains_key(&Measure::ProtectedAfterS) {
        faults::await_protection(cluster, workload, clock);
    }
    audit::complete(&mut record, cluster, readings, clock)?;
    record.costs.audit = clock.now() - record.end;
    Ok(record)
}
