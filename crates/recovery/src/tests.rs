mod cheats;
mod closed;
mod copies;
mod false_blocks;
mod histories;
mod old_strays;
mod own_commitments;
mod reorganisations;
mod splices;

use std::sync::Arc;

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, FeeRate, Network, OutPoint, Script, ScriptBuf, Sequence, Transaction, TxIn, TxOut,
};
use picket_channel::commitment::{CommitmentKeys, Keyring, to_local_script, to_remote_script};
use picket_channel::{
    ChannelId, ChannelKey, Funding, Height, Keys, Msat, Party, Side, Terms, curve,
};
use picket_config::ChainEndpoint;
use picket_log::Gate;
use picket_simchain::{Args, Failure, Method, Server, Service};

use crate::purse::Purse;
use crate::scan::{Scan, Standing};
use crate::sweeper::Sweeper;
use crate::{ChannelList, Listed};

const KEY: ChannelKey = ChannelKey(5);
const DELAY: u16 = 20;
const CHEAP: FeeRate = FeeRate::from_sat_per_kwu(500);

fn keys() -> Keys {
    Keys::from_seed(&[1; 32])
}

fn purse() -> Purse {
    Purse::new(&[keys().node_secret()])
}

fn to() -> ScriptBuf {
    ScriptBuf::new().to_p2wsh()
}

pub fn listed(key: ChannelKey, outpoint: OutPoint) -> Box<Listed> {
    let party = |keys: &Keys| Party {
        keys: keys.channel(key).public_keys().1,
        dust_limit: Amount::from_sat(354),
        reserve: Amount::ZERO,
        delay: DELAY,
        htlc_minimum: Msat::ZERO,
        max_accepted_htlcs: 1,
        max_in_flight: Msat::ZERO,
        upfront_script: None,
    };
    let peer = Keys::from_seed(&[2; 32]);
    let [local_key, remote_key] = [&keys(), &peer].map(|it| it.channel(key).public_keys().0);
    let funding =
        Funding { outpoint, capacity: Amount::from_sat(5_000_000), local_key, remote_key };
    let terms = Terms {
        id: ChannelId::of_funding(outpoint),
        first_capacity: funding.capacity,
        funder: Side::Remote,
        pushed: Msat::ZERO,
        public: true,
        alias_only: false,
        minimum_depth: 3,
        local: party(&keys()),
        remote: party(&peer),
    };
    Box::new(Listed {
        peer: peer.node_id(),
        since: Height(1),
        terms: terms.into(),
        funding,
        spliced: Vec::new(),
    })
}

fn encode(list: &ChannelList) -> Vec<u8> {
    let mut bytes = Vec::new();
    list.write("cluster", &mut bytes).unwrap();
    bytes
}

/// A transaction that looks like a commitment.
fn spend(previous_output: OutPoint, output: Vec<TxOut>) -> Transaction {
    let input = vec![TxIn { previous_output, sequence: Sequence(0x8000_0000), ..TxIn::default() }];
    let lock_time = LockTime::from_consensus(0x2000_0000);
    Transaction { version: Version::TWO, lock_time, input, output }
}

fn paying(sat: u64, script: &Script) -> TxOut {
    TxOut { value: Amount::from_sat(sat), script_pubkey: script.to_p2wsh() }
}

fn first_output(tx: &Transaction) -> OutPoint {
    OutPoint::new(tx.compute_txid(), 0)
}

/// A list of one channel, and its funding transaction.
fn one_channel() -> (ChannelList, Transaction) {
    let output = listed(KEY, OutPoint::null()).funding.output();
    let funding = spend(OutPoint::null(), vec![output]);
    let channels = [(KEY, listed(KEY, first_output(&funding)))].into();
    (ChannelList { channels, ..ChannelList::default() }, funding)
}

fn peers_commitment(list: &ChannelList, our_sat: u64) -> Transaction {
    let Listed { terms, funding, .. } = &*list.channels[&KEY];
    spend(funding.outpoint, vec![paying(our_sat, &to_remote_script(&terms.local.keys.payment))])
}

fn mine(sweeper: &mut Sweeper, height: u32, txdata: Vec<Transaction>) {
    txdata.iter().for_each(|tx| _ = sweeper.connect(Height(height), tx));
}

#[test]
fn strangers_entries_neither_hide_a_channel_nor_keep_the_recovery_waiting() {
    let ((mut list, funding), keys, to) = (one_channel(), keys(), to());
    let (real, never_mined) = (first_output(&funding), OutPoint::new(funding.compute_txid(), 7));
    for (key, at) in [(1, real), (8, never_mined), (9, real)] {
        list.channels.insert(ChannelKey(key), listed(ChannelKey(key), at));
    }
    let mut sweeper = Sweeper::new(&list, &keys, &to);
    mine(&mut sweeper, 1, vec![funding]);
    assert_eq!(Vec::from_iter(sweeper.open_channels()), [KEY]);
    mine(&mut sweeper, 2, vec![peers_commitment(&list, 500_000)]);
    assert!(!sweeper.is_done(Height(50)));
    let sweeps = sweeper.sweeps(Height(50), CHEAP);
    mine(&mut sweeper, 51, sweeps);
    assert!(sweeper.progress().swept.to_sat() > 499_000 && sweeper.is_done(Height(56)));
    assert_eq!(Vec::from_iter(sweeper.unmined_channels()), [ChannelKey(8)]);
}

#[test]
fn the_outputs_of_our_htlc_transactions_are_swept_after_their_delay() {
    let ((list, funding), keys, to) = (one_channel(), keys(), to());
    let (Listed { terms, funding: output, .. }, secrets) =
        (&*list.channels[&KEY], keys.channel(KEY));
    // It has no balance of ours.
    let commitment = spend(output.outpoint, vec![paying(2_000_000, Script::from_bytes(b"HTLC"))]);
    let number = terms.commitment_number(&commitment).unwrap();
    let point = curve::public_key(&secrets.commitment_secret(number));
    let local = CommitmentKeys::local(&Keyring::new(terms, output, &secrets), number, point, false);
    let won = paying(1_000_000, &to_local_script(&local, DELAY));
    let timeouts = spend(first_output(&commitment), vec![won; 2]);

    let mut sweeper = Sweeper::new(&list, &keys, &to);
    mine(&mut sweeper, 1, vec![funding, commitment]);
    mine(&mut sweeper, 10, vec![timeouts]);
    assert_eq!(sweeper.progress().unswept.to_sat(), 2_000_000);
    assert!(sweeper.sweeps(Height(28), CHEAP).is_empty() && !sweeper.is_done(Height(28)));
    assert_eq!(sweeper.sweeps(Height(29), CHEAP)[0].input.len(), 2);
}

#[test]
fn a_balance_that_a_penalty_took_does_not_count_as_swept_before() {
    let ((list, funding), keys, to) = (one_channel(), keys(), to());
    let (Listed { terms, funding: output, .. }, secrets) =
        (&*list.channels[&KEY], keys.channel(KEY));
    let number = terms.commitment_number(&spend(output.outpoint, Vec::new())).unwrap();
    let point = curve::public_key(&secrets.commitment_secret(number));
    let local = CommitmentKeys::local(&Keyring::new(terms, output, &secrets), number, point, false);
    let script = to_local_script(&local, DELAY);
    let ours = spend(output.outpoint, vec![paying(500_000, &script)]);
    for is_penalty in [false, true] {
        let mut sweeper = Sweeper::new(&list, &keys, &to);
        mine(&mut sweeper, 1, vec![funding.clone(), ours.clone()]);
        let mut spender = sweeper.sweeps(Height(50), CHEAP).remove(0);
        spender.output[0].script_pubkey = Script::from_bytes(b"another").to_p2wsh();
        if is_penalty {
            spender.input[0].witness = [&[0x30; 71][..], &[1], script.as_bytes()][..].into();
        }
        mine(&mut sweeper, 51, vec![spender]);
        let words = crate::command::last_words(&list, &sweeper, &Default::default(), true);
        assert_eq!(words.contains("500000 sat had been swept before"), !is_penalty, "{words}");
        assert_eq!(words.contains("500000 sat as penalties"), is_penalty, "{words}");
    }
}

#[test]
fn a_small_balance_waits_for_a_fee_spike_to_pass() {
    let ((list, funding), keys, to) = (one_channel(), keys(), to());
    let (spike, tip) = (FeeRate::from_sat_per_kwu(500 * 250), Height(50));
    for sat in [50_000, 100_000] {
        let mut sweeper = Sweeper::new(&list, &keys, &to);
        mine(&mut sweeper, 1, vec![funding.clone(), peers_commitment(&list, sat)]);
        assert!(sweeper.sweeps(tip, spike).is_empty() && !sweeper.is_done(tip));
        assert_eq!(sweeper.awaiting_lower_fees(tip, spike).to_sat(), sat);
        assert_eq!(sweeper.sweeps(tip, CHEAP).len(), 1);
    }
}

#[test]
fn the_file_keeps_names_and_onions_out_of_the_field_for_ip_addresses() {
    let ((mut list, _), folder) = (one_channel(), tempfile::tempdir().unwrap());
    let onion = "2gzyxa5ihm7nsggfxnu52rck2vv4rvmdlkiu3zzui5du4xyclen53wid.onion:9735";
    let addresses = ["127.0.0.1:1", "localhost:2", onion].map(|text| text.parse().unwrap());
    list.addresses.insert(list.channels[&KEY].peer, addresses.into());
    let (path, mut read) = (folder.path().join(crate::FILE_NAME), ChannelList::default());
    list.save(&path, "cluster").unwrap();
    read.merge_file(&path, "cluster").unwrap();
    assert_eq!(read, list);
    let file: serde_json::Value = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
    assert_eq!(file["channels"][0]["addresses"], serde_json::json!(["127.0.0.1:1"]));
}

fn chain(blocks: u32) -> Server {
    let listen = vec!["127.0.0.1:0".parse().unwrap()];
    let server = Server::start(Args { listen, block_ms: 0 }).unwrap();
    server.client().mine(blocks).unwrap();
    server
}

fn scan(list: &ChannelList, servers: &[&Server]) -> anyhow::Result<Standing> {
    scanning(list, servers, |scan| scan.advance())??
        .ok_or(anyhow::anyhow!("no source was read to its tip"))
}

fn scanning<T>(
    list: &ChannelList,
    servers: &[&Server],
    work: impl FnOnce(&mut Scan) -> T,
) -> anyhow::Result<T> {
    let credentials = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&credentials, picket_simchain::CREDENTIALS).unwrap();
    let endpoint = |server: &&Server| ChainEndpoint {
        url: format!("http://{}", server.addresses()[0]).parse().unwrap(),
        credentials_file: Some(credentials.path().into()),
        ca_file: None,
    };
    let endpoints = Vec::from_iter(servers.iter().map(endpoint));
    let ((gate, _keeper), keys, to) = (Gate::detached(), keys(), to());
    let old = Default::default();
    let mut scan =
        Scan::new((list, &old, &keys, &to), purse(), &endpoints, Network::Regtest, gate)?;
    Ok(work(&mut scan))
}

/// A list of one channel, which the block after the tenth of `good` funds.
fn funded_on(good: &Server) -> ChannelList {
    let (mut list, _) = one_channel();
    let entry = list.channels.get_mut(&KEY).unwrap();
    let funding = good.client().fund(vec![entry.funding.output()]).unwrap();
    (entry.funding.outpoint, entry.since) = (first_output(&funding), Height(10));
    good.client().mine(1).unwrap();
    list
}

#[test]
fn a_first_height_past_the_tip_holds_up_no_channel_and_is_named_if_its_own_is_not_found() {
    let good = chain(10);
    let sound = funded_on(&good);
    good.client().mine(20).unwrap();
    let mut list = damaged(&sound, |it| it.since = Height(u32::MAX));
    let standing = scan(&list, &[&good]).unwrap();
    assert!(standing.closable == [KEY] && standing.behind.is_none());

    let nowhere = OutPoint { vout: 7, ..OutPoint::null() };
    let missing = Box::new(Listed { since: Height(90), ..*listed(ChannelKey(9), nowhere) });
    list.channels = sound.channels.into_iter().chain([(ChannelKey(9), missing)]).collect();
    let standing = scan(&list, &[&good]).unwrap();
    assert!(standing.closable.contains(&KEY));
    assert!(standing.behind.unwrap().to_string().contains(&nowhere.to_string()));
}

#[test]
fn the_scan_reads_from_a_source_that_has_the_channels_blocks_or_fails() {
    let [stalled, longer, good] = [3, 40, 10].map(chain);
    let list = funded_on(&good);
    let open_channels =
        |servers: &[&Server]| scan(&list, servers).map(|it| (it.closable, it.is_done));
    assert_eq!(open_channels(&[&stalled, &longer, &good]).unwrap(), (vec![KEY], false));
    assert!(open_channels(&[&stalled]).unwrap_err().to_string().contains("behind"));
    assert!(open_channels(&[&longer]).unwrap_err().to_string().contains("ever funded"));
}

#[test]
fn one_source_of_several_gets_a_balance_swept_but_cannot_end_the_recovery() {
    let ([alone, first, second], (mut list, _)) = ([10, 0, 0].map(chain), one_channel());
    let output = list.channels[&KEY].funding.output();
    let coin = first_output(&alone.client().fund(vec![output]).unwrap());
    alone.client().mine(1).unwrap();
    for block in alone.client().blocks_since(None).unwrap().blocks {
        [&first, &second].iter().for_each(|it| it.client().replay(block.clone()).unwrap());
    }
    // The other is closed at one source only, by a transaction that the faucet lets pass.
    let close = alone.client().fund(peers_commitment(&list, 500_000).output).unwrap();
    let mut open = list.clone();
    open.channels.get_mut(&KEY).unwrap().funding.outpoint = coin;
    list.channels.get_mut(&KEY).unwrap().funding.outpoint = close.input[0].previous_output;
    list.channels.insert(ChannelKey(6), open.channels.remove(&KEY).unwrap());
    alone.client().mine(20).unwrap();
    let follow = |scan: &mut Scan| {
        for _ in 0..3 {
            assert!(
                scan.advance().unwrap().is_none_or(|it| !it.is_done && it.closable.contains(&KEY))
            );
            alone.client().mine(10).unwrap();
        }
        assert_eq!(scan.sweeper().progress().swept, Amount::ZERO);
    };
    scanning(&list, &[&alone, &first, &second], follow).unwrap();
    assert!(alone.client().spender(first_output(&close)).unwrap().is_some());
}

/// The peer's commitment, which has just closed the listed channel on `server`.
fn closed_on(server: &Server, list: &mut ChannelList) -> Transaction {
    let close = server.client().fund(peers_commitment(list, 500_000).output).unwrap();
    list.channels.get_mut(&KEY).unwrap().funding.outpoint = close.input[0].previous_output;
    close
}

#[test]
fn the_last_source_of_three_gets_later_closes_swept_and_gives_the_figures() {
    let ([left, first, second], (mut list, _)) = ([10, 0, 0].map(chain), one_channel());
    [&first, &second].iter().for_each(|it| it.client().set_service(0, Service::WarmingUp).unwrap());
    let close = closed_on(&left, &mut list);
    let follow = |scan: &mut Scan| {
        scan.advance().unwrap();
        left.client().mine(1).unwrap();
        scan.advance().unwrap();
        left.client().mine(10).unwrap();
        let standing = scan.advance().unwrap().unwrap();
        assert!(!standing.is_done && standing.alone.is_some());
        assert!(scan.sweeper_of(&standing).progress().swept.to_sat() > 490_000);
    };
    scanning(&list, &[&left, &first, &second], follow).unwrap();
    assert!(left.client().spender(first_output(&close)).unwrap().is_some());
}

#[test]
fn a_source_that_hangs_on_broadcasts_is_left_behind() {
    let (server, (gate, _keeper)) = (chain(1), Gate::detached());
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let credentials = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&credentials, picket_simchain::CREDENTIALS).unwrap();
    let sources = [silent.local_addr().unwrap(), server.addresses()[0]].map(|at| {
        let (url, file) = (format!("http://{at}").parse().unwrap(), credentials.path().into());
        let endpoint = ChainEndpoint { url, credentials_file: Some(file), ca_file: None };
        picket_chain::Rpc::gated(endpoint, gate.clone())
    });
    let output = TxOut { value: Amount::from_sat(10_000), script_pubkey: to() };
    let txs =
        Vec::from_iter((0..20).map(|_| picket_simchain::faucet::transaction(vec![output.clone()])));
    let sending = crate::sending::Sending::start(txs, &sources, &gate);
    silent.set_nonblocking(true).unwrap();
    assert!(silent.incoming().map_while(Result::ok).take(20).count() < 20);
    assert_eq!(sending.heard().len(), 20);
}

#[test]
fn a_call_or_a_later_block_that_keeps_failing_holds_up_no_sweep() {
    let forbid = |method| Service::Failing(method, Failure::Forbidden);
    let calls = [Method::GetMempoolInfo, Method::EstimateSmartFee, Method::SendRawTransaction];
    for service in calls.map(forbid).into_iter().chain([Service::LacksBlock(13)]) {
        let (server, (mut list, _)) = (chain(10), one_channel());
        let close = closed_on(&server, &mut list);
        server.client().mine(5).unwrap();
        server.client().set_service(0, service).unwrap();
        scan(&list, &[&server]).ok();
        assert!(server.client().spender(first_output(&close)).unwrap().is_some(), "{service:?}");
    }
}

/// A file with channels 1 to 3, after `edit`.
fn edited_file(edit: impl FnOnce(&mut serde_json::Value)) -> tempfile::NamedTempFile {
    let entry = |key| (ChannelKey(key), listed(ChannelKey(key), OutPoint::null()));
    let list = ChannelList { channels: [1, 2, 3].map(entry).into(), ..ChannelList::default() };
    let path = tempfile::NamedTempFile::new().unwrap();
    list.save(path.path(), "cluster").unwrap();
    let mut file = serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
    edit(&mut file);
    std::fs::write(&path, file.to_string()).unwrap();
    path
}

/// Makes it a file of 0.5.0.
fn strip_checksums(file: &mut serde_json::Value) {
    for row in file["channels"].as_array_mut().unwrap() {
        row.as_object_mut().unwrap().remove("checksum");
    }
}

#[test]
fn a_name_that_does_not_parse_costs_only_that_name() {
    let names = serde_json::json!(["3g2upl4pq6kufc4m.onion:9735", "localhost:2"]);
    let file = edited_file(|file| file["channels"][0]["names"] = names);
    let mut read = ChannelList::default();
    read.merge_file(file.path(), "cluster").unwrap();
    assert_eq!(read.channels.len(), 3);
    assert_eq!(read.addresses.into_values().next().unwrap(), ["localhost:2".parse().unwrap()]);
}

#[test]
fn a_damaged_entry_costs_only_that_channel() {
    for field in ["funding", "peer", "key", "terms", "since"] {
        let file = edited_file(|file| file["channels"][1][field] = "00".into());
        let mut read = ChannelList::default();
        read.merge_file(file.path(), "cluster").unwrap();
        assert_eq!(Vec::from_iter(read.channels.into_keys()), [ChannelKey(1), ChannelKey(3)]);
    }
}

#[test]
fn a_known_first_height_replaces_an_unknown_one() {
    let files = [0, 70, 0, 90].map(|at| {
        edited_file(|file| {
            strip_checksums(file);
            file["channels"][0]["since"] = at.into();
        })
    });
    let mut read = ChannelList::default();
    files.iter().for_each(|file| _ = read.merge_file(file.path(), "cluster").unwrap());
    assert_eq!(read.channels[&ChannelKey(1)].since, Height(70));
}

/// What `close-all` makes of these copies.
fn merged(copies: &[&ChannelList]) -> (ChannelList, Vec<crate::Damaged>) {
    let (mut list, mut damaged) = (ChannelList::default(), Vec::new());
    for copy in copies {
        let file = tempfile::NamedTempFile::new().unwrap();
        copy.save(file.path(), "cluster").unwrap();
        damaged.extend(list.merge_own(file.path(), "cluster", Some(&keys())).unwrap());
    }
    (list, damaged)
}

fn damaged(list: &ChannelList, damage: fn(&mut Listed)) -> ChannelList {
    let mut copy = list.clone();
    damage(copy.channels.get_mut(&KEY).unwrap());
    copy
}

#[test]
fn a_damaged_copy_never_overrules_a_sound_one() {
    let ((sound, funding), keys, to) = (one_channel(), keys(), to());
    let (Listed { terms, funding: output, .. }, secrets) =
        (&*sound.channels[&KEY], keys.channel(KEY));
    let number = terms.commitment_number(&spend(output.outpoint, Vec::new())).unwrap();
    let point = curve::public_key(&secrets.commitment_secret(number));
    let local = CommitmentKeys::local(&Keyring::new(terms, output, &secrets), number, point, false);
    let ours = spend(output.outpoint, vec![paying(500_000, &to_local_script(&local, DELAY))]);
    let damages: [fn(&mut Listed); 8] = [
        |it| it.funding.remote_key.0[0] ^= 4,
        |it| Arc::make_mut(&mut it.terms).remote.keys.payment.0[0] ^= 4,
        |it| it.funding.remote_key.0[0] ^= 1,
        |it| Arc::make_mut(&mut it.terms).remote.keys.payment.0[0] ^= 1,
        |it| Arc::make_mut(&mut it.terms).remote.keys.revocation.0[0] ^= 4,
        |it| it.funding.capacity += Amount::ONE_SAT,
        |it| Arc::make_mut(&mut it.terms).local.delay ^= 1,
        |it| Arc::make_mut(&mut it.terms).funder = Side::Local,
    ];
    for bad in damages.map(|damage| damaged(&sound, damage)) {
        for (list, _) in [merged(&[&sound, &bad]), merged(&[&bad, &sound])] {
            let mut sweeper = Sweeper::new(&list, &keys, &to);
            mine(&mut sweeper, 1, vec![funding.clone()]);
            assert_eq!(Vec::from_iter(sweeper.open_channels()), [KEY]);
            mine(&mut sweeper, 2, vec![ours.clone()]);
            assert_eq!(sweeper.progress().unswept.to_sat(), 500_000);
        }
    }
}

#[test]
fn every_peer_that_a_copy_names_is_asked() {
    let (sound, _) = one_channel();
    let bad = damaged(&sound, |it| it.peer.0[0] ^= 1);
    let both = [&sound, &bad].map(|list| list.channels[&KEY].peer);
    assert_eq!(merged(&[&sound, &bad, &sound]).0.peers(KEY), both.into());
}

#[test]
fn an_only_entry_that_does_not_match_its_output_is_named_or_awaited_and_its_close_is_swept() {
    let ((sound, funding), keys, to) = (one_channel(), keys(), to());
    for funder in [Side::Local, Side::Remote] {
        let mut list = damaged(&sound, |it| it.funding.remote_key.0[0] ^= 1);
        Arc::make_mut(&mut list.channels.get_mut(&KEY).unwrap().terms).funder = funder;
        let mut sweeper = Sweeper::new(&list, &keys, &to);
        mine(&mut sweeper, 1, vec![funding.clone()]);
        let counts = (sweeper.open_channels().count(), sweeper.mismatched_channels().count());
        assert_eq!(counts, if funder == Side::Local { (1, 0) } else { (0, 1) });
        mine(&mut sweeper, 2, vec![peers_commitment(&list, 500_000)]);
        assert_eq!(sweeper.progress().unswept.to_sat(), 500_000);
        assert!(sweeper.mismatched_channels().next().is_none() && sweeper.has_found_any());
    }
}

#[test]
fn only_a_sound_copy_of_the_same_entry_makes_up_for_a_damaged_one() {
    let elsewhere = format!("{}:7", "11".repeat(32));
    let damages = [
        ("key", "0000000000000003"),
        ("key", "1000000000000002"),
        ("funding", &elsewhere),
        ("terms", "00"),
    ];
    let mut sound = ChannelList::default();
    for n in 1..=3 {
        let (key, at) = (ChannelKey(n.into()), OutPoint { vout: n, ..OutPoint::null() });
        sound.channels.insert(key, listed(key, at));
    }
    for (field, value) in damages {
        let path = tempfile::NamedTempFile::new().unwrap();
        sound.save(path.path(), "cluster").unwrap();
        let mut file: serde_json::Value =
            serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        file["channels"][1][field] = value.into();
        std::fs::write(&path, file.to_string()).unwrap();
        let mut alone = ChannelList::default();
        let damaged = alone.merge_own(path.path(), "cluster", Some(&keys())).unwrap();
        assert!(sound.makes_up_for(&damaged[0]) && !alone.makes_up_for(&damaged[0]), "{field}");
    }
}

#[test]
fn any_changed_digit_of_an_entry_is_noticed_and_the_entry_is_still_tried() {
    let (sound, _) = one_channel();
    let files = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
    let paths = files.each_ref().map(|file| file.path().to_owned());
    let text = String::from_utf8(encode(&sound)).unwrap();
    std::fs::write(&paths[1], &text).unwrap();
    let read = |paths| ChannelList::from_copies(paths, "cluster", &keys()).unwrap();
    let entry = text.char_indices().skip(text.find("funding").unwrap());
    let mut tried = 0;
    for (at, digit) in entry.filter(|(_, it)| it.is_ascii_digit()) {
        let mut bad = text.clone();
        bad.replace_range(at..=at, if digit == '2' { "3" } else { "2" });
        std::fs::write(&paths[0], bad).unwrap();
        let (list, damaged) = read(&paths[..1]);
        assert_eq!(damaged.len(), 1, "digit {at} of {text}");
        tried += list.channels.len();
        let (list, damaged) = read(&paths);
        assert!(damaged.is_empty() && list.channels == sound.channels);
    }
    assert!(tried > 100, "{tried}");
}

#[test]
fn a_host_gives_checksums_to_a_list_of_0_5_0_and_none_to_a_damaged_entry() {
    let damage = |file: &mut serde_json::Value| file["channels"][0]["since"] = 7.into();
    for (file, kept) in [(edited_file(strip_checksums), 3), (edited_file(damage), 2)] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(crate::FILE_NAME);
        std::fs::copy(&file, &path).unwrap();
        let _keeper = crate::ListKeeper::start(folder.path(), "cluster").unwrap();
        let pause = |_: &u32| std::thread::sleep(std::time::Duration::from_millis(10));
        let read = |_| std::fs::read_to_string(&path).ok();
        let mut versions = (0..6_000).inspect(pause).filter_map(read);
        assert!(versions.any(|text| text.matches("checksum").count() == kept));
    }
}

#[test]
fn a_copy_that_is_no_longer_json_is_named_and_does_not_stop_a_sound_one() {
    let (sound, _) = one_channel();
    let files = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
    let paths = files.each_ref().map(|file| file.path().to_owned());
    let mut bytes = encode(&sound);
    std::fs::write(&paths[0], &bytes).unwrap();
    bytes[0] ^= 1;
    std::fs::write(&paths[1], &bytes).unwrap();
    let read = |paths| ChannelList::from_copies(paths, "cluster", &keys());
    assert!(read(&paths[..1]).unwrap().0.channels == sound.channels);
    let (list, damaged) = read(&paths).unwrap();
    assert!(list.channels == sound.channels);
    // It may have held a newer channel, so the run cannot end as done.
    assert!(matches!(&damaged[..], [copy] if copy.text.contains(paths[1].to_str().unwrap())));
    assert!(read(&[paths[0].clone(), paths[1].with_extension("mistyped")]).is_err());
}

#[test]
#[should_panic(expected = "known bug edge 18")]
fn a_pending_payment_that_is_in_no_copy_of_the_data_is_taken_back() {
    let ((list, funding), keys, to) = (one_channel(), keys(), to());
    let mut commitment = peers_commitment(&list, 500_000);
    // Only the lost state knew what this script is.
    commitment.output.push(paying(2_000_000, Script::from_bytes(b"HTLC")));
    let mut sweeper = Sweeper::new(&list, &keys, &to);
    mine(&mut sweeper, 1, vec![funding, commitment]);
    let sweeps = sweeper.sweeps(Height(5_000), CHEAP);
    mine(&mut sweeper, 5_001, sweeps);
    assert!(sweeper.progress().swept.to_sat() > 499_000);
    assert!(sweeper.progress().swept.to_sat() > 2_499_000, "known bug edge 18");
}

/// How many strays are named, if a channel with these terms is funded after so many `blocks`.
fn strays_after(blocks: u32, change: impl FnOnce(&mut picket_channel::Terms)) -> usize {
    let server = chain(blocks);
    let mut list = funded_on(&server);
    change(Arc::make_mut(&mut list.channels.get_mut(&KEY).unwrap().terms));
    let url = format!("http://{}", server.addresses()[0]);
    let credentials = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&credentials, picket_simchain::CREDENTIALS).unwrap();
    let credentials_file = Some(credentials.path().into());
    let (gate, _keeper) = Gate::detached();
    let endpoint = ChainEndpoint { url: url.parse().unwrap(), credentials_file, ca_file: None };
    let (keys, to, tip) = (keys(), to(), Height(server.client().tip().unwrap().height));
    let mut strays = crate::Strays::new(&list, &keys, &to, tip.plus(100));
    strays
        .advance(&picket_chain::Quorum::new(vec![picket_chain::Rpc::gated(endpoint, gate)], 1), tip)
        .unwrap();
    strays.held().open
}

#[test]
fn a_stray_that_was_funded_after_it_was_given_up_is_named_only_if_it_has_a_push() {
    for (blocks, pushed, open) in [(2_020, 0, 1), (2_030, 0, 0), (2_030, 1_000_000, 1)] {
        let named = strays_after(blocks, |terms| terms.pushed = Msat(pushed));
        assert_eq!(named, open, "after {blocks} blocks");
    }
}

/// A lost state may have been paid over it. One that this store has given up leaves the list.
#[test]
fn a_zero_conf_stray_is_named_however_late_it_was_funded() {
    let named = strays_after(2_030, |terms| (terms.pushed, terms.minimum_depth) = (Msat::ZERO, 0));
    assert_eq!(named, 1);
}
