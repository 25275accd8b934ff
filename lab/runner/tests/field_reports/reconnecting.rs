//! After a takeover, no peer waits for the others.

use std::time::{Duration, Instant};

use picket_lab::{Scenario, Setup, affordable_scale};
use picket_peers::{PeerIndex, Presence};
use picket_testbed::isolated;

const BRIEF: Duration = Duration::from_secs(10);

fn many_peers() -> Setup {
    Setup::with_peers((600.0 * affordable_scale().0) as usize)
}

/// CLN #8044 and lnd #1648: minutes to hours passed before peers were dialled.
#[test]
fn peers_that_never_answer_do_not_hold_up_the_dials_to_the_others() {
    isolated(|| {
        let mut setup = many_peers();
        for peer in &mut setup.peers {
            peer.redial = std::sync::Arc::new(|_| Duration::from_secs(3_600));
        }
        let peers = setup.peers.len();
        let scenario = Scenario::start(setup);
        // These peers called the node, so only their announcements say where to dial them.
        scenario.eventually("every peer's announcement to be committed", || {
            let known = scenario.ask(scenario.testbed.epochs().last()?.host, "peers").ok()?;
            (known.iter().filter(|peer| peer["alias"] != "").count() == peers).then_some(())
        });
        let living: Vec<usize> = (0..peers).step_by(peers / 6).collect();
        for peer in (0..peers).filter(|peer| !living.contains(peer)) {
            scenario.swarm.set_presence(PeerIndex(peer), Presence::Vanished);
        }

        let killed = Instant::now();
        scenario.take_over();
        living.windows(2).for_each(|pair| scenario.pay(pair[0], pair[1], 10_000));
        assert!(killed.elapsed() < BRIEF, "{:?}", killed.elapsed());
        scenario.assert_safe();
    });
}

/// CLN PR 2885: a stampede of reconnections delayed `channel_reestablish` until peers gave up.
#[test]
fn when_all_peers_dial_at_once_each_is_answered() {
    isolated(|| {
        let mut setup = many_peers();
        setup.peers.iter_mut().for_each(|peer| peer.dialable = false);
        let peers = || (0..setup.peers.len()).map(PeerIndex);
        let scenario = Scenario::start(setup.clone());
        let all_are = |live| scenario.swarm.channels().iter().all(|c| c.live == live).then_some(());
        peers().for_each(|peer| scenario.swarm.set_presence(peer, Presence::Offline));
        scenario.eventually("all peers to leave", || all_are(false));
        scenario.take_over();

        let stampede = Instant::now();
        peers().for_each(|peer| scenario.swarm.set_presence(peer, Presence::Online));
        scenario.eventually("all channels to be reestablished", || all_are(true));
        assert!(stampede.elapsed() < BRIEF, "{:?}", stampede.elapsed());
        scenario.assert_safe();
    });
}
