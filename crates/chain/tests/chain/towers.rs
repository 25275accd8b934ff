//! Cheats while our host is off. The tower is the real one, and is told over its real protocol.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;

use bitcoin::secp256k1::SecretKey;
use bitcoin::{Address, Amount, Network, OutPoint, Script, ScriptBuf, Transaction};
use picket_chain::Resize;
use picket_channel::{Channel, Keys};
use picket_config::tower::{Args, Enrolment, TowerConfig, hosts_certificate};
use picket_config::{Config, init, loopback};
use picket_history::Kind;
use picket_onchain::deadlines::REORG;
use picket_simchain::Service;
use picket_tower::{Link, News, Report, Tower};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::host::KEY;
use crate::splicer::splice;
use crate::splices::{booked, commitment, lock};
use crate::world::{CAPACITY, PEER, US, World, eventually};

/// The hosts' head start.
const SIX: u32 = 6;

struct Post {
    tower: Option<Tower>,
    config: TowerConfig,
    enrolment: Enrolment,
    host: Config,
    runtime: Runtime,
    folder: TempDir,
}

fn cold() -> ScriptBuf {
    Script::from_bytes(b"cold").to_p2wsh()
}

fn new_host(folder: PathBuf) -> Config {
    let args = init::Args::regtest(&folder, loopback::claim().unwrap(), "http://127.0.0.1:1");
    let [host, ..] = init::write(&args).unwrap();
    host
}

impl Post {
    /// A tower that has the world's second endpoint, and has been told nothing.
    fn new(world: &World) -> Post {
        Post::with(world, &[1], |_| ())
    }

    fn with(world: &World, endpoints: &[usize], change: impl FnOnce(&mut Args)) -> Post {
        let folder = tempfile::tempdir().unwrap();
        let host = new_host(folder.path().into());
        let url = |endpoint: &usize| {
            let url = &world.hosts[US].options.endpoints[*endpoint].url;
            format!("http://{}@{}", picket_simchain::CREDENTIALS, url.authority())
        };
        let mut args = Args {
            address: loopback::claim().unwrap()[0].into(),
            pay_to: Address::from_script(&cold(), Network::Regtest).unwrap().to_string(),
            chain: endpoints.iter().map(url).collect(),
            chain_ca: None,
            out: folder.path().join("tower"),
            port: 9741,
            data_dir: "data".into(),
            seal: false,
            unseal_command: None,
        };
        change(&mut args);
        let enrolment = args.write(host.network, &hosts_certificate(&host).unwrap()).unwrap();
        let config = TowerConfig::load(&args.out.join("tower.toml")).unwrap();
        let runtime = Runtime::new().unwrap();
        let mut post = Post { tower: None, config, enrolment, host, runtime, folder };
        post.restart();
        post
    }

    fn restart(&mut self) {
        self.tower = None;
        self.tower = Some(Tower::start(&self.config).unwrap());
        self.catch_up();
    }

    fn catch_up(&mut self) -> Report {
        self.tower.as_mut().unwrap().catch_up()
    }

    fn link(&self) -> Link {
        self.runtime.block_on(Link::open(&self.enrolment, &self.host)).unwrap()
    }

    /// Does what the active does. Returns how many changes that took.
    fn tell(&self, world: &World) -> usize {
        let (mut link, us) = (self.link(), &world.hosts[US]);
        let (mut news, is_all) = link.held().lacks(us.channel.iter(), &us.keys);
        us.service().with_state(|chain| news.iter_mut().for_each(|it| it.date(chain)));
        let changes = news.len();
        self.runtime.block_on(link.tell(news, is_all.then(std::time::Instant::now), None)).unwrap();
        changes
    }

    fn say(&self, news: Vec<News>) {
        self.runtime.block_on(self.link().tell(news, None, None)).unwrap();
    }

    fn channels(&self) -> usize {
        self.link().held().keys().count()
    }

    /// Mines blocks at once, and then lets the tower act.
    fn skip(&mut self, world: &mut World, blocks: u32) {
        world.chain.mine(blocks).unwrap();
        self.catch_up();
    }

    fn file(&self) -> PathBuf {
        self.config.data_dir.join("tower/records-1")
    }

    /// Mines blocks, and lets the tower act before and after each.
    fn mine(&mut self, world: &mut World, blocks: u32) {
        for _ in 0..blocks {
            self.catch_up();
            world.mine(1);
        }
        assert_eq!(self.catch_up(), Report { height: Some(world.height()), fault: None });
    }

    /// Mines until `output` has gone to the cold address, which must be before the cheat's delay is over.
    #[track_caller]
    fn punish(&mut self, world: &mut World, output: OutPoint) {
        let mined = world.chain.transaction(output.txid).unwrap().unwrap().height.unwrap();
        while !world.is_mined(output) {
            assert!(
                world.height().0 < mined + delay(world) / 2,
                "{output} is not punished in time"
            );
            self.mine(world, 1);
        }
        let penalty = world.spender(output).unwrap().tx;
        assert_eq!(Vec::from_iter(penalty.output.into_iter().map(|it| it.script_pubkey)), [cold()]);
    }
}

fn delay(world: &World) -> u32 {
    world.channel(US).terms().remote.delay.into()
}

/// The peer's own output, on a commitment that has no HTLC.
fn balance(world: &World, tx: &Transaction) -> OutPoint {
    let ours =
        picket_channel::commitment::to_remote_script(&world.channel(US).terms().local.keys.payment);
    let is_theirs =
        |it: &bitcoin::TxOut| it.value.to_sat() > 330 && it.script_pubkey != ours.to_p2wsh();
    OutPoint::new(tx.compute_txid(), tx.output.iter().position(is_theirs).unwrap() as u32)
}

/// Both hosts stop, and the peer's commitment `old` is mined. Returns its balance there.
fn cheat(world: &mut World, old: Channel) -> OutPoint {
    world.hosts.iter_mut().for_each(|host| host.crash());
    let tx = commitment(world, old);
    world.chain.mine_with(vec![tx.clone()]).unwrap();
    balance(world, &tx)
}

/// The peer's state before a payment of its own.
fn revoked(world: &mut World) -> Channel {
    let old = world.channel(PEER).clone();
    world.pay(PEER, 10_000);
    old
}

#[test]
fn a_cheat_of_any_age_is_punished_from_a_disk_that_does_not_grow_with_payments() {
    let mut world = World::open(false);
    let mut post = Post::new(&world);
    assert_eq!(post.tell(&world), 0, "nothing is revoked");
    let (mut states, mut sizes) = (Vec::new(), Vec::new());
    for _ in 0..2 {
        for _ in 0..32 {
            states.push(revoked(&mut world));
            assert_eq!([post.tell(&world), post.tell(&world)], [1, 0]);
        }
        post.restart();
        sizes.push(post.file().metadata().unwrap().len());
    }
    assert!(sizes[1] <= sizes[0] + 8, "{sizes:?}");

    // Each takes the place of the last, by a reorganisation.
    for age in [0, 1, 30, 63] {
        let before = world.height();
        let output = cheat(&mut world, states[age].clone());
        post.mine(&mut world, SIX - 1);
        assert!(world.spender(output).is_none(), "the hosts have had no head start");
        post.punish(&mut world, output);
        world.chain.reorg(world.height().0 - before.0, Vec::new()).unwrap();
        world.chain.clear_mempool().unwrap();
    }
}

#[test]
fn a_cheat_with_most_funds_in_htlcs_gains_nothing_through_a_fee_spike_and_a_reorganisation() {
    let mut world = World::open(false);
    let mut post = Post::new(&world);
    let [first, second, unclaimed] =
        [900_000, 700_000, 200_000].map(|sat| world.lock_in(US, sat, 500));
    let timed_out = world.lock_in(PEER, 1_800_000, 40);
    let old = world.channel(PEER).clone();
    [first, second, unclaimed, timed_out].iter().for_each(|it| world.reveal(it));
    world.exchange();
    post.tell(&world);
    let worth_msat = world.hosts[US].books().total_msat();
    world.hosts[US].crash();
    post.restart();

    // The peer's own service plays the cheat, and takes all that it can as soon as it can.
    world.hosts[PEER].channel = Some(old);
    world.hosts[PEER].force_close();
    let close = world.confirm(world.funding);
    let second_stage = |world: &mut World, sat| {
        let tx = world.confirm(World::output(&close, sat));
        World::output(&tx, sat)
    };
    world.reveal(&first);
    let claimed = second_stage(&mut world, 900_000);
    let claim = world.spender(World::output(&close, 900_000)).unwrap().tx;
    let delayed = &claim.output[claimed.vout as usize].script_pubkey;
    let balance = close.output.iter().position(|it| it.script_pubkey == *delayed).unwrap();
    let mut outputs = vec![OutPoint::new(close.compute_txid(), balance as u32), claimed];

    // The estimate stays at a fortieth of what blocks take, and the tower restarts as it bids.
    world.set_fees(1, 80, 2);
    post.mine(&mut world, 20);
    assert!(outputs.iter().all(|it| world.spender(*it).is_some_and(|it| it.height.is_none())));
    post.restart();
    outputs.iter().for_each(|it| post.punish(&mut world, *it));
    world.set_fees(1, 1, 1);
    // A host whose store was put back takes this close for final.
    post.say(vec![News::Ended(KEY)]);
    world.mine_to(timed_out.expiry);
    outputs.push(second_stage(&mut world, 1_800_000));
    world.reveal(&second);
    outputs.push(second_stage(&mut world, 700_000));
    outputs.iter().for_each(|it| post.punish(&mut world, *it));

    // The last second stages and their penalties leave the chain, and the mempool is lost.
    let found = |world: &World, at: &OutPoint| world.chain.transaction(at.txid).unwrap().unwrap();
    let stages = Vec::from_iter(outputs[2..].iter().map(|at| found(&world, at).tx));
    let depth = world.height().0 + 1 - found(&world, &outputs[3]).height.unwrap();
    world.chain.reorg(depth, Vec::new()).unwrap();
    world.chain.clear_mempool().unwrap();
    post.catch_up();
    world.chain.mine_with(stages[1..].to_vec()).unwrap();
    assert!(world.spender(outputs[3]).is_none());
    outputs.iter().for_each(|it| post.punish(&mut world, *it));
    world.mine(2 * delay(&world));
    post.catch_up();

    // The host returns, and takes its balance and the HTLC that the cheat left.
    world.hosts[US].take_over();
    eventually("the channel to be resolved", || {
        world.settle();
        world.mine(if world.chain.mempool().unwrap().is_empty() { 100 } else { 1 });
        world.hosts[US].is_resolved.then_some(())
    });
    let by_tower = 200_000 + 900_000 + 1_800_000 + 700_000;
    assert_eq!(booked(&world, Kind::Withdrawal), -by_tower);
    let gain_sat = (world.hosts[US].books().total_msat() - worth_msat) / 1000 + by_tower;
    assert!((1_990_000..=2_000_000).contains(&gain_sat), "{gain_sat}");
    assert_eq!(
        world.hosts[US].books().total_msat(),
        world.hosts[US].wallet().to_sat() as i64 * 1000
    );
}

#[test]
fn a_penalty_does_not_rise_while_bitcoind_catches_up_or_refuses_it() {
    for is_behind in [true, false] {
        let mut world = World::open(false);
        let (mut post, old) = (Post::new(&world), revoked(&mut world));
        post.tell(&world);
        let output = cheat(&mut world, old);
        let (first, blocks) = (world.height().0, delay(&world) / 2);
        world.chain.mine(if is_behind { blocks } else { 0 }).unwrap();
        for height in first..=first + blocks {
            let service = if is_behind { Service::StuckAt } else { Service::Reindexing };
            world.chain.set_service(1, service(height)).unwrap();
            world.chain.mine((!is_behind).into()).unwrap();
            post.catch_up();
        }
        world.chain.set_service(1, Service::Normal).unwrap();
        post.restart();
        let fee = eventually("the penalty", || world.spender(output)).fee;
        assert!(fee.to_sat() < 500, "{fee}");
    }
}

#[test]
fn a_penalty_still_rises_while_bitcoind_stays_behind() {
    for lag in [1, 3] {
        let mut world = World::open(false);
        let (mut post, old) = (Post::new(&world), revoked(&mut world));
        post.tell(&world);
        world.set_fees(1, 2, 1);
        let output = cheat(&mut world, old);
        for _ in 0..delay(&world) / 2 {
            let tip = world.chain.mine(1).unwrap().height;
            world.chain.set_service(1, Service::StuckAt(tip - lag)).unwrap();
            post.catch_up();
        }
        assert!(world.is_mined(output), "{lag} behind");
    }
}

#[test]
fn a_cheat_is_punished_on_any_funding_of_a_spliced_channel() {
    // On the first while a splice waits, on the candidate, and on a splice that two others have followed.
    for funding in 0..3 {
        let mut world = World::open(false);
        let (mut post, mut old) = (Post::new(&world), revoked(&mut world));
        post.tell(&world);
        let resize = Resize::In(Amount::from_sat(1_000_000));
        let made = splice(&mut world, US, resize.clone(), 2);
        match funding {
            0 => world.chain.clear_mempool().unwrap(),
            1 => {
                old = revoked(&mut world).as_spliced(made.txid()).unwrap();
                world.mine(1);
            }
            _ => {
                lock(&mut world, &made);
                let next = splice(&mut world, PEER, resize, 2);
                lock(&mut world, &next);
                old = revoked(&mut world);
            }
        }
        post.tell(&world);
        let output = cheat(&mut world, old);
        post.punish(&mut world, output);
    }
}

#[test]
fn a_cheat_is_punished_on_a_channel_whose_secrets_were_imported() {
    let mut world = World::new(false);
    let (lnd, name) = (Keys::from_seed(&[9; 32]).channel(KEY), OutPoint::null());
    let id = SecretKey::from_slice(&[9; 32]).unwrap();
    let us = &mut world.hosts[US];
    us.keys = us.keys.clone().with_imported(id, [(name, lnd)].into());
    us.options.keys = us.keys.clone();
    us.take_over();
    world.select(world.hosts[US].keys.imported_key(name).unwrap());
    world.funding = world.fund_with(Amount::from_sat(CAPACITY), |world, output| {
        OutPoint::new(world.chain.fund(vec![output]).unwrap().compute_txid(), 0)
    });
    world.mine(6);
    world.until("the channel", |world| {
        [US, PEER].iter().all(|it| world.channel(*it).scid().is_some())
    });
    world.exchange();

    let (mut post, old) = (Post::new(&world), revoked(&mut world));
    post.tell(&world);
    let output = cheat(&mut world, old);
    post.punish(&mut world, output);
}

#[test]
fn a_tower_that_is_empty_old_or_damaged_is_told_what_it_lacks_and_finds_a_cheat_that_it_passed() {
    for disk in ["empty", "old", "damaged"] {
        let mut world = World::open(false);
        let mut post = Post::new(&world);
        revoked(&mut world);
        post.tell(&world);
        let mut bytes = std::fs::read(post.file()).unwrap();
        let (old, mut stale) = (revoked(&mut world), post.link());
        post.tell(&world);
        match disk {
            "empty" => bytes.clear(),
            "damaged" => bytes.iter_mut().step_by(100).for_each(|byte| *byte ^= 1),
            _ => {}
        }
        // No penalty of the host's gets in meanwhile.
        world.set_fees(1, 100_000, 1);
        let output = cheat(&mut world, old);
        world.mine(20);
        post.tower = None;
        std::fs::write(post.file(), bytes).unwrap();
        post.restart();
        assert!(world.spender(output).is_none());
        assert!(
            post.runtime.block_on(stale.tell(Vec::new(), None, None)).is_err(),
            "it passes for whole"
        );

        world.hosts[US].take_over();
        world.mine(0);
        assert_eq!(post.tell(&world), 1);
        world.hosts[US].crash();
        world.chain.clear_mempool().unwrap();
        world.set_fees(1, 1, 1);
        post.restart();
        post.punish(&mut world, output);
    }
}

#[test]
fn a_tower_that_starts_on_a_disk_that_takes_no_write_says_so_and_still_punishes() {
    let mut world = World::open(false);
    let (mut post, old) = (Post::new(&world), revoked(&mut world));
    post.tell(&world);
    std::fs::create_dir(post.file().with_file_name("draft")).unwrap();
    post.restart();
    let output = cheat(&mut world, old);
    world.mine(SIX);
    for _ in 0..2 {
        assert!(post.catch_up().fault.unwrap().contains("cannot write"));
    }
    assert_eq!(world.spender(output).unwrap().tx.output[0].script_pubkey, cold());
    assert!(post.runtime.block_on(Link::open(&post.enrolment, &post.host)).is_err());
}

#[test]
fn whatever_a_host_says_a_tower_that_once_had_a_secret_punishes_that_state() {
    let mut world = World::open(false);
    let mut post = Post::new(&world);
    revoked(&mut world);
    let early = world.channel(US).revocations().clone();
    let old = revoked(&mut world);
    post.tell(&world);
    post.say(vec![News::Revoked(KEY, early), News::Ended(KEY)]);
    post.restart();
    assert_eq!(post.tell(&world), 0);
    let output = cheat(&mut world, old);
    post.punish(&mut world, output);
}

#[test]
fn a_secret_that_has_not_committed_is_withheld_and_those_before_it_are_not() {
    let mut world = World::open(false);
    let (mut post, old) = (Post::new(&world), revoked(&mut world));
    let first = world.channel(US).revocations().next();
    revoked(&mut world);
    let us = &world.hosts[US];
    let (mut news, _) = post.link().held().lacks(us.channel.iter(), &us.keys);
    news.iter_mut().for_each(|it| it.withhold(&[(KEY, first)].into()));
    assert!(matches!(&news[..], [News::Channel(ward, _)] if ward.revocations.next() == first));
    us.service().with_state(|chain| news.iter_mut().for_each(|it| it.date(chain)));
    post.say(news);
    let output = cheat(&mut world, old);
    post.punish(&mut world, output);
}

#[test]
fn it_keeps_a_channel_while_any_output_of_a_cheat_is_left() {
    let mut world = World::open(false);
    let mut post = Post::new(&world);
    let htlc = world.lock_in(PEER, 1_800_000, 40);
    let old = world.channel(PEER).clone();
    world.reveal(&htlc);
    world.exchange();
    post.tell(&world);
    cheat(&mut world, old);
    post.mine(&mut world, 2 * SIX);
    let blocks = delay(&world) + 2 * REORG;
    post.skip(&mut world, blocks);
    assert_eq!(post.channels(), 1);
}

#[test]
fn it_forgets_for_good_an_honest_close_that_is_old_and_never_a_channel_that_was_only_spliced() {
    let mut world = World::open(false);
    let mut post = Post::new(&world);
    revoked(&mut world);
    post.tell(&world);
    let made = splice(&mut world, US, Resize::In(Amount::from_sat(1_000_000)), 2);
    lock(&mut world, &made);
    post.tell(&world);
    let (channel, blocks) = (world.channel(US).clone(), delay(&world) + REORG);
    let close = world.commitment_of(PEER);
    world.hosts.iter_mut().for_each(|host| host.crash());
    post.skip(&mut world, blocks + 1);
    assert_eq!(post.channels(), 1);

    world.chain.mine_with(vec![close]).unwrap();
    post.skip(&mut world, blocks - 1);
    assert_eq!(post.channels(), 1);
    post.skip(&mut world, 1);
    for _ in 0..2 {
        post.restart();
        let (news, _) = post.link().held().lacks([&channel].into_iter(), &world.hosts[US].keys);
        assert_eq!((post.channels(), news.len()), (0, 0));
    }
}

#[test]
fn it_punishes_whichever_of_its_sources_is_down_or_stuck() {
    for source in 0..2 {
        for is_down in [false, true] {
            let mut world = World::open(false);
            let (mut post, old) = (Post::with(&world, &[0, 1], |_| ()), revoked(&mut world));
            post.tell(&world);
            let stuck = Service::Crashed(world.height().0);
            let service = if is_down { Service::WarmingUp } else { stuck };
            world.chain.set_service(source, service).unwrap();
            let output = cheat(&mut world, old);
            post.skip(&mut world, SIX);
            assert_eq!(world.spender(output).unwrap().tx.output[0].script_pubkey, cold());
            assert!(!is_down || post.catch_up().fault.is_some());
        }
    }
}

#[test]
fn it_punishes_although_one_of_two_sources_names_blocks_that_it_does_not_give() {
    assert_punishes_beside_a_liar(|lies| lies.tamper = Some(|block| block.txdata.clear()));
}

/// It would have the tower go back, and read the same block, for ever.
#[test]
fn or_denies_the_latest_again_and_again() {
    assert_punishes_beside_a_liar(|lies| lies.stutters = true);
}

fn assert_punishes_beside_a_liar(lie: fn(&mut crate::forger::Lies)) {
    let mut world = World::open(false);
    let forger = crate::forger::Forger::new(&world);
    let mut post = Post::with(&world, &[1], |args| {
        args.chain.push(args.chain[0].rsplit_once('@').map_or(String::new(), |(user, _)| {
            format!("{user}@{}", forger.endpoint.url.authority())
        }))
    });
    let old = revoked(&mut world);
    post.tell(&world);
    post.catch_up();
    forger.invent(&world, 0, 100, Vec::new());
    lie(&mut forger.lies.lock());
    let output = cheat(&mut world, old);
    world.chain.mine(SIX).unwrap();
    let turn = std::thread::spawn(move || (post.catch_up(), post));
    eventually("the tower to end its turn", || turn.is_finished().then_some(()));
    assert!(turn.join().unwrap().0.fault.is_some());
    assert_eq!(world.spender(output).unwrap().tx.output[0].script_pubkey, cold());
}

#[test]
fn it_says_so_while_its_chain_lacks_the_hosts_landmark() {
    let mut world = World::open(false);
    let mut post = Post::new(&world);
    let landmark = world.hosts[US].service().with_state(picket_tower::landmark);
    let report = |post: &mut Post, landmark| {
        post.runtime.block_on(post.link().tell(Vec::new(), None, landmark)).unwrap();
        post.catch_up();
        post.runtime.block_on(post.link().tell(Vec::new(), None, None)).unwrap()
    };
    assert_eq!(report(&mut post, landmark).fault, None);
    world.chain.reorg(3, Vec::new()).unwrap();
    let Report { height, fault } = report(&mut post, landmark);
    assert!(height.is_none() && fault.unwrap().contains("another branch"));
    world.mine(1);
    let landmark = world.hosts[US].service().with_state(picket_tower::landmark);
    assert_eq!(report(&mut post, landmark).fault, None);
}

#[test]
fn a_sealed_towers_folder_and_disk_give_nothing_away_without_its_key() {
    let mut world = World::open(false);
    let mut post = Post::with(&world, &[1], |args| {
        let script = args.out.with_file_name("print-key");
        let text = format!("#!/bin/sh\nexec cat {}.unseal.key\n", args.out.display());
        std::fs::write(&script, text).unwrap();
        std::fs::set_permissions(&script, PermissionsExt::from_mode(0o700)).unwrap();
        args.unseal_command = Some(script.to_str().unwrap().into());
    });
    let old = revoked(&mut world);
    post.tell(&world);
    let secret = world.hosts[US].keys.channel(KEY).revocation_base.secret_bytes();
    let has = |path: PathBuf, part: &[u8]| {
        std::fs::read(path).unwrap().windows(part.len()).any(|it| it == part)
    };
    assert!(!secret.chunks(8).any(|part| has(post.file(), part)));
    assert!(!has(post.folder.path().join("tower/tower.key"), b"PRIVATE KEY"));
    post.restart();
    let output = cheat(&mut world, old);
    post.punish(&mut world, output);

    post.tower = None;
    std::fs::remove_file(post.folder.path().join("tower.unseal.key")).unwrap();
    assert!(Tower::start(&post.config).err().unwrap().to_string().contains("cannot unseal"));
}

/// A link to another file system stands for the volume.
#[test]
fn it_waits_for_the_volume_that_it_last_had() {
    let mut world = World::open(false);
    let (mut post, old) = (Post::new(&world), revoked(&mut world));
    let (volume, data) = (tempfile::tempdir_in("/dev/shm").unwrap(), post.config.data_dir.clone());
    let mount = || {
        let draft = data.with_extension("link");
        std::os::unix::fs::symlink(&volume, &draft).unwrap();
        std::fs::remove_dir_all(&data).ok();
        std::fs::rename(draft, &data).unwrap();
    };
    post.tower = None;
    mount();
    post.restart();
    post.tell(&world);
    post.tower = None;
    std::fs::remove_file(&data).unwrap();
    let output = cheat(&mut world, old);
    std::thread::scope(|threads| {
        threads.spawn(|| post.restart());
        // A tower that does not wait has made its folder by then.
        std::thread::sleep(std::time::Duration::from_millis(300));
        mount();
    });
    post.punish(&mut world, output);
}

#[test]
fn it_sends_nothing_for_an_honest_close_by_either_side() {
    for closer in [US, PEER] {
        let mut world = World::open(false);
        let mut post = Post::new(&world);
        revoked(&mut world);
        post.tell(&world);
        world.hosts.iter_mut().for_each(|host| host.crash());
        world.chain.mine_with(vec![world.commitment_of(closer)]).unwrap();
        let sent = world.chain.broadcasts().unwrap().len();
        post.mine(&mut world, 2 * SIX);
        let is_trial = |tx: &Transaction| tx.output.iter().all(|it| it.script_pubkey != cold());
        let later = world.chain.broadcasts().unwrap().split_off(sent);
        assert!(later.iter().all(|it| it.rejection.is_some() && is_trial(&it.tx)));
    }
}

#[test]
fn two_towers_punish_a_cheat_once_and_one_whose_bitcoind_is_down_says_so() {
    let mut world = World::open(false);
    let (mut posts, old) = ([(); 2].map(|()| Post::new(&world)), revoked(&mut world));
    posts.iter().for_each(|post| _ = post.tell(&world));
    let output = cheat(&mut world, old);
    world.chain.set_service(1, Service::WarmingUp).unwrap();
    world.mine(SIX);
    assert!(posts[0].catch_up().fault.is_some());
    world.chain.set_service(1, Service::Normal).unwrap();
    posts[1].catch_up();
    let offered = world.spender(output).unwrap().fee;
    posts[0].punish(&mut world, output);
    assert_eq!(world.spender(output).unwrap().fee, offered, "they have bid against each other");
}

#[test]
fn it_serves_only_its_hosts_pays_only_its_address_and_shares_no_machine() {
    let world = World::new(false);
    let mut post = Post::new(&world);
    let opens = |tower: &Enrolment, host| post.runtime.block_on(Link::open(tower, host)).is_ok();
    let (stranger, other) = (new_host(post.folder.path().join("other")), Post::new(&world));
    assert!(opens(&post.enrolment, &post.host) && !opens(&post.enrolment, &stranger));
    let certificate = other.enrolment.certificate.clone();
    assert!(!opens(&Enrolment { certificate, ..post.enrolment.clone() }, &post.host));
    let hot = world.hosts[US].service().new_address().unwrap().to_string();
    assert!(!opens(&Enrolment { pay_to: hot.clone(), ..post.enrolment.clone() }, &post.host));

    post.tower = None;
    let refusal = |config: &TowerConfig| Tower::start(config).err().unwrap().to_string();
    let path = post.folder.path().join("tower/tower.toml");
    let edited = std::fs::read_to_string(&path).unwrap().replace(&post.enrolment.pay_to, &hot);
    std::fs::write(&path, edited).unwrap();
    assert!(refusal(&TowerConfig::load(&path).unwrap()).contains("was set up to pay"));
    std::fs::create_dir(post.config.data_dir.join("store")).unwrap();
    assert!(refusal(&post.config).contains("an arbiter or a host"));
}
