//! Baking macaroons, what they allow, and how they end.

use std::time::{Duration, SystemTime};

use base64::Engine;
use libmacaroon::{Format, Macaroon};
use picket_api::model::Stage;
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_api::proto::lnrpc::*;
use picket_api::proto::picket::Empty;
use picket_api::proto::picket::operator_client::OperatorClient;
use picket_api::proto::routerrpc::SubscribeHtlcEventsRequest;
use picket_api::proto::routerrpc::router_client::RouterClient;
use picket_config::HostId;
use picket_history::clock;
use picket_log::Cause;
use tonic::{Code, Status};

use crate::fixture::{Cluster, eventually};

/// What `picket macaroon bake ARGUMENTS` writes.
pub fn named(cluster: &Cluster, arguments: &str) -> Result<Vec<u8>, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("it");
    let printed = cluster.picket(&format!("macaroon bake {arguments} --out {}", path.display()));
    assert_eq!(path.exists(), printed.is_ok());
    printed.map(|_| std::fs::read(path).unwrap())
}

fn bake(cluster: &Cluster, baker: &[u8], id: u64, permissions: &str) -> Result<Vec<u8>, Status> {
    let pairs = permissions.split(' ').filter_map(|it| it.split_once(':'));
    let permissions = pairs.map(|(entity, action)| MacaroonPermission {
        entity: entity.into(),
        action: action.into(),
    });
    let request = BakeMacaroonRequest {
        permissions: permissions.collect(),
        root_key_id: id,
        ..Default::default()
    };
    let mut lnd = LightningClient::new(cluster.connect(1, baker.into()));
    Ok(hex::decode(cluster.wait(lnd.bake_macaroon(request))?.macaroon).unwrap())
}

pub fn with(file: &[u8], caveat: &str) -> Vec<u8> {
    let mut macaroon = Macaroon::deserialize_binary(file).unwrap();
    let text = macaroon.add_first_party_caveat(caveat).unwrap().serialize(Format::V2).unwrap();
    base64::engine::general_purpose::URL_SAFE.decode(text).unwrap()
}

pub fn timeout(seconds: u64) -> String {
    let end = SystemTime::now() + Duration::from_secs(seconds);
    format!("time-before {}", humantime::format_rfc3339_nanos(end))
}

fn get_info(cluster: &Cluster, host: usize, file: &[u8]) -> Code {
    let mut lnd = LightningClient::new(cluster.connect(host, file.into()));
    cluster.wait(lnd.get_info(GetInfoRequest {})).map_or_else(|status| status.code(), |_| Code::Ok)
}

fn set_fees(cluster: &Cluster, file: &[u8]) -> Code {
    let change = PolicyUpdateRequest { global: true, time_lock_delta: 80, ..Default::default() };
    let mut lnd = LightningClient::new(cluster.connect(2, file.into()));
    cluster.wait(lnd.update_channel_policy(change)).map_or_else(|it| it.code(), |_| Code::Ok)
}

#[test]
fn two_macaroons_of_one_root_key_are_two_readers() {
    let cluster = Cluster::start(&[]);
    let [a, b] =
        [(); 2].map(|()| bake(&cluster, &cluster.admin_token(), 0, "offchain:read").unwrap());
    for file in [with(&a, &timeout(60)), a, b] {
        let mut router = RouterClient::new(cluster.connect(0, file));
        cluster.wait(router.subscribe_htlc_events(SubscribeHtlcEventsRequest {})).unwrap();
    }
    let readers = cluster.world.lock().accounts.readers.clone();
    assert!(readers[0] == readers[1] && readers[1] != readers[2], "{readers:?}");
}

#[test]
fn a_macaroon_allows_its_permissions_and_no_more_and_its_holder_is_named() {
    let cluster = Cluster::start(&[Stage::Active]);
    for (arguments, reading, changing) in [
        ("a readonly", Code::Ok, Code::PermissionDenied),
        ("b invoice", Code::PermissionDenied, Code::PermissionDenied),
        ("c uri:/lnrpc.Lightning/UpdateChannelPolicy", Code::PermissionDenied, Code::Ok),
        ("d info:read offchain:write", Code::Ok, Code::Ok),
    ] {
        let file = named(&cluster, arguments).unwrap();
        assert_eq!((get_info(&cluster, 1, &file), set_fees(&cluster, &file)), (reading, changing));
    }
    let admin = named(&cluster, "alice admin").unwrap();
    assert_eq!(set_fees(&cluster, &bake(&cluster, &admin, 7, "offchain:write").unwrap()), Code::Ok);
    let actions = cluster.json("actions --call UpdateChannelPolicy");
    let mut holders =
        Vec::from_iter(actions.as_array().unwrap().iter().map(|it| it["token"].to_string()));
    holders.sort();
    assert_eq!(holders.join(" ").replace('"', ""), "macaroon:alice:7 macaroon:c macaroon:d");

    let listed = cluster.wait(OperatorClient::new(cluster.connect(0, admin)).list_tokens(Empty {}));
    assert_eq!(listed.unwrap_err().code(), Code::PermissionDenied);
}

#[test]
fn a_host_that_has_heard_no_other_clock_cannot_tell_whether_a_macaroon_has_expired() {
    let cluster = Cluster::start(&[]);
    let lasting = named(&cluster, "a readonly").unwrap();
    let files = [with(&lasting, &timeout(600)), lasting];
    let answers = || files.each_ref().map(|file| get_info(&cluster, 0, file));
    cluster.world.lock().has_lone_clocks = true;
    assert_eq!(answers(), [Code::Unavailable, Code::Ok]);
    cluster.world.lock().has_lone_clocks = false;
    assert_eq!(answers(), [Code::Ok; 2]);
}

#[test]
fn caveats_are_checked_on_every_host_and_unknown_ones_refused() {
    let cluster = Cluster::start(&[]);
    let file = named(&cluster, "a readonly").unwrap();
    for (caveat, code) in [
        (&*timeout(60), Code::Ok),
        ("time-before 2999-01-01T00:00:00.5+02:00", Code::Ok),
        ("time-before 2020-01-01T00:00:00Z", Code::Unauthenticated),
        ("time-before 0001-01-01T00:00:00Z", Code::Unauthenticated),
        ("time-before soon", Code::Unauthenticated),
        ("ipaddr 127.0.0.1", Code::Ok),
        ("ipaddr 192.0.2.1", Code::Unauthenticated),
        ("iprange 127.0.0.0/8", Code::Ok),
        ("iprange 192.0.2.0/24", Code::Unauthenticated),
        ("lnd-custom account 7", Code::Unauthenticated),
    ] {
        assert_eq!(
            [0, 1].map(|host| get_info(&cluster, host, &with(&file, caveat))),
            [code; 2],
            "{caveat}"
        );
    }
    let mut edited = file.clone();
    let at = edited.windows(4).position(|it| it == b"read").unwrap();
    edited[at] = b'l';
    let foreign = named(&Cluster::start(&[]), "a readonly").unwrap();
    for file in [edited, foreign] {
        assert_eq!(get_info(&cluster, 0, &file), Code::Unauthenticated);
    }
}

#[test]
fn a_caller_cannot_say_where_it_calls_from() {
    let cluster = Cluster::start(&[]);
    let locked = with(&named(&cluster, "a readonly").unwrap(), "ipaddr 192.0.2.1");
    let mut request = tonic::Request::new(GetInfoRequest {});
    let note = format!("192.0.2.1 {}", "00".repeat(32)).parse().unwrap();
    request.metadata_mut().insert("picket-caller-address", note);
    let refusal = cluster.wait(LightningClient::new(cluster.connect(0, locked)).get_info(request));
    assert!(refusal.unwrap_err().message().contains("came from 127.0.0.1"));
}

#[test]
fn nobody_bakes_more_than_they_have() {
    let cluster = Cluster::start(&[]);
    let baker = named(&cluster, "baker macaroon:generate info:read onchain:write").unwrap();
    let readonly = std::fs::read(&cluster.configs[0].files.readonly_token).unwrap();
    for (file, permissions, code) in [
        (&baker, "offchain:write", Code::PermissionDenied),
        (&baker, "uri:/lnrpc.Lightning/BatchOpenChannel", Code::PermissionDenied),
        (&baker, "macaroon:generate", Code::PermissionDenied),
        (&baker, "uri:/lnrpc.Lightning/BakeMacaroon", Code::PermissionDenied),
        (&baker, "info:raed", Code::InvalidArgument),
        (&baker, "", Code::InvalidArgument),
        (&readonly, "info:read", Code::PermissionDenied),
        (&cluster.admin_token(), "uri:/picket.Operator/AddToken", Code::PermissionDenied),
    ] {
        assert_eq!(bake(&cluster, file, 0, permissions).unwrap_err().code(), code, "{permissions}");
    }
    let taken = bake(&cluster, &baker, 1_000_001, "info:read").unwrap_err();
    assert!(taken.message().contains("belongs to the macaroon baker"));
    assert!(named(&cluster, "baker readonly").unwrap_err().contains("there is a macaroon named"));

    let lasting = [timeout(30), "iprange 127.0.0.0/8".into()];
    let limited = with(&with(&baker, &lasting[0]), &lasting[1]);
    let day = [timeout(86_400)];
    for (baker, expected) in [(limited, &lasting[..]), (with(&baker, &day[0]), &day)] {
        let baked = bake(&cluster, &baker, 0, "uri:/lnrpc.Lightning/GetInfo").unwrap();
        assert_eq!(get_info(&cluster, 2, &baked), Code::Ok);
        let baked = Macaroon::deserialize_binary(&baked).unwrap();
        let caveats = baked.caveats().iter().map(|it| it.as_first_party().unwrap().predicate());
        assert!(caveats.eq(expected.iter().map(String::as_bytes)));
    }
}

#[test]
fn a_macaroon_ends_with_its_root_key_its_baker_or_its_token_also_after_a_takeover() {
    let cluster = Cluster::start(&[]);
    let [alice, bob] = ["alice admin", "bob admin"].map(|it| named(&cluster, it).unwrap());
    let [seventh, of_alice, of_bob] = [(&bob, 7), (&alice, 0), (&bob, 0)]
        .map(|(by, id)| bake(&cluster, by, id, "info:read").unwrap());
    let valid = || [&seventh, &of_alice, &of_bob].map(|it| get_info(&cluster, 2, it) == Code::Ok);
    let mut lnd = LightningClient::new(cluster.connect(1, bob));
    let ids = cluster.wait(lnd.list_macaroon_i_ds(ListMacaroonIDsRequest {})).unwrap().root_key_ids;
    assert_eq!(ids, [0, 7, 1_000_001, 1_000_002]);
    for deleted in [true, false] {
        let answer =
            cluster.wait(lnd.delete_macaroon_id(DeleteMacaroonIdRequest { root_key_id: 7 }));
        assert_eq!(answer.unwrap().deleted, deleted);
    }
    cluster.world.lock().take_over(HostId::ALL[2], Cause::Handover);
    bake(&cluster, &alice, 7, "info:read").unwrap();
    assert_eq!(valid(), [false, true, true]);
    cluster.picket("macaroon revoke alice").unwrap();
    assert_eq!(valid(), [false, false, true]);
    cluster.picket("token rotate readonly").unwrap();
    cluster.picket("token rotate admin --keep-old").unwrap();
    assert_eq!(valid(), [false, false, true]);
    cluster.picket("token rotate admin").unwrap();
    assert_eq!(valid(), [false; 3]);
    assert_eq!(cluster.json("macaroon"), serde_json::json!([]));
}

#[test]
fn an_expiry_ends_a_stream_and_what_was_baked_and_a_calls_timeout_a_seat_and_a_subscription() {
    let cluster = Cluster::start(&[]);
    let brief = named(&cluster, "brief admin --expires 4s").unwrap();
    let baked = bake(&cluster, &brief, 0, "info:read").unwrap();
    let mut lnd = LightningClient::new(cluster.connect(1, with(&brief, &timeout(2))));
    let mut offers = cluster.wait(lnd.channel_acceptor(futures_util::stream::pending())).unwrap();
    let mut timed = cluster.wait(lnd.subscribe_peer_events(PeerEventSubscription {})).unwrap();
    let mut untimed = LightningClient::new(cluster.connect(1, brief));
    let mut events = cluster.wait(untimed.subscribe_peer_events(PeerEventSubscription {})).unwrap();
    let unseated = cluster.runtime.block_on(offers.message()).unwrap_err();
    assert!(unseated.message().contains("time-before"), "{unseated}");
    let ended = cluster.runtime.block_on(timed.message()).unwrap_err();
    assert!(ended.message().contains("time-before"), "{ended}");
    let end = async { tokio::time::timeout(Duration::from_secs(20), events.message()).await };
    let end = cluster.runtime.block_on(end).unwrap().unwrap_err();
    assert_eq!(end.message(), "the macaroon has expired or been revoked");
    assert_eq!(get_info(&cluster, 0, &baked), Code::Unauthenticated);
}

#[test]
fn an_opening_that_ends_with_its_macaroon_says_so() {
    let cluster = Cluster::start(&[]);
    let mut lnd = LightningClient::new(cluster.connect(0, named(&cluster, "it admin").unwrap()));
    cluster.world.lock().is_peer_slow = true;
    let (node_pubkey, local_funding_amount) = (crate::fixture::node_id(1).0.into(), 1_000_000);
    let request = OpenChannelRequest { node_pubkey, local_funding_amount, ..Default::default() };
    let call = cluster.runtime.spawn(async move { lnd.open_channel_sync(request).await });
    eventually(|| cluster.world.lock().count("propose") == 1);
    cluster.picket("macaroon revoke it").unwrap();
    let ended = cluster.runtime.block_on(call).unwrap().unwrap_err();
    assert!(ended.message().contains("the macaroon has expired or been revoked"), "{ended}");
}

#[test]
fn a_timeout_is_passed_on_or_nothing_is_baked() {
    let cluster = Cluster::start(&[]);
    let baker = named(&cluster, "baker admin").unwrap();
    let (brief, range, address) = (&*timeout(80), "iprange 127.0.0.0/8", "ipaddr 127.0.0.1");
    for (caveats, is_passed_on) in [
        (&[brief, range][..], true),
        (&[brief, address, address], true),
        (&[brief, brief], false),
        (&[brief], false),
        (&[brief, address], false),
    ] {
        let limited = caveats.iter().fold(baker.clone(), |file, caveat| with(&file, caveat));
        let baked = bake(&cluster, &limited, 0, "info:read").map_err(|it| it.code());
        let has_it = baked.map(|file| file.windows(brief.len()).any(|it| it == brief.as_bytes()));
        let expected = is_passed_on.then_some(true).ok_or(Code::FailedPrecondition);
        assert_eq!(has_it, expected, "{caveats:?}");
    }
}

#[test]
fn a_revoked_id_is_never_given_out_again_so_a_repeated_revocation_harms_nobody() {
    let cluster = Cluster::start(&[]);
    let delete = |root_key_id| {
        let request = DeleteMacaroonIdRequest { root_key_id };
        cluster.wait(cluster.lnd(1).delete_macaroon_id(request)).unwrap().deleted
    };
    let first = named(&cluster, "alice readonly").unwrap();
    let chosen = bake(&cluster, &cluster.admin_token(), 1_000_002, "info:read").unwrap();
    assert_eq!([1_000_001, 1_000_002].map(delete), [true; 2]);

    // A successor has only what was stored.
    let stored = serde_json::to_string(&cluster.world.lock().choices).unwrap();
    cluster.world.lock().choices = serde_json::from_str(&stored).unwrap();
    cluster.world.lock().take_over(HostId::ALL[2], Cause::LeaseExpired);
    let second = named(&cluster, "alice readonly").unwrap();
    assert_eq!([1_000_001, 1_000_002].map(delete), [false; 2]);
    let is_valid = [first, chosen, second].map(|it| get_info(&cluster, 0, &it) == Code::Ok);
    assert_eq!(is_valid, [false, false, true]);
}

#[test]
fn the_state_is_told_without_a_macaroon_and_without_asking_the_node() {
    use tonic::transport::{Certificate, ClientTlsConfig, Endpoint};
    let cluster = Cluster::start(&[]);
    let config = &cluster.configs[1];
    let tls =
        ClientTlsConfig::new().ca_certificate(Certificate::from_pem(config.tls().unwrap().ca_pem));
    let endpoint =
        Endpoint::from_shared(config.url(config.host, picket_config::Service::Api)).unwrap();
    let channel = cluster.runtime.block_on(endpoint.tls_config(tls).unwrap().connect()).unwrap();
    let mut client = state_client::StateClient::new(channel.clone());
    let mut states = cluster.wait(client.subscribe_state(SubscribeStateRequest {})).unwrap();
    let first = cluster.runtime.block_on(states.message()).unwrap().unwrap();
    assert_eq!(first.state(), WalletState::ServerActive);
    cluster.world.lock().offline = Some(picket_log::Offline::Stopped);
    let state = cluster.wait(client.get_state(GetStateRequest {})).unwrap().state();
    assert_eq!(state, WalletState::WaitingToStart);
    let info = cluster.wait(LightningClient::new(channel).get_info(GetInfoRequest {}));
    assert_eq!(info.unwrap_err().code(), Code::Unauthenticated);
    assert_eq!(cluster.world.lock().calls, []);
}

#[test]
fn macaroons_expire_by_the_voted_clock_and_a_clocks_step_destroys_none() {
    // The clock is the whole process's.
    picket_testbed::isolated(|| {
        let vote = |days: u64| {
            (0..2).for_each(|other| clock::hear(other, clock::own_unix_ms() + days * 86_400_000));
        };
        vote(0);
        let cluster = Cluster::start(&[]);
        let expiring = named(&cluster, "a readonly --expires 90d").unwrap();
        let limited = with(&named(&cluster, "b readonly").unwrap(), &timeout(86_400));
        let codes = || [&expiring, &limited].map(|file| get_info(&cluster, 0, file));
        vote(100);
        assert_eq!(codes(), [Code::Unauthenticated; 2]);
        named(&cluster, "c readonly").unwrap();
        assert!(!cluster.world.lock().choices.has_expired_keys());
        vote(0);
        assert_eq!(codes(), [Code::Ok; 2]);
    });
}

#[test]
fn a_tool_that_holds_every_stream_can_be_revoked_and_then_holds_none() {
    let cluster = Cluster::start(&[]);
    let file = named(&cluster, "tool admin").unwrap();
    let mut streams = Vec::new();
    for lnd in (0..21).map(|_| LightningClient::new(cluster.connect(0, file.clone()))) {
        let open = |_| async { lnd.clone().subscribe_peer_events(PeerEventSubscription {}).await };
        streams
            .extend(cluster.runtime.block_on(futures_util::future::join_all((0..199).map(open))));
    }
    assert_eq!(streams.iter().flatten().count(), 4_096);
    cluster.picket("token").unwrap();
    cluster.picket("macaroon revoke tool").unwrap();
    eventually(|| {
        cluster.wait(cluster.lnd(0).subscribe_peer_events(PeerEventSubscription {})).is_ok()
    });
}

#[test]
fn a_host_that_may_lack_a_macaroons_key_does_not_call_it_revoked() {
    let cluster = Cluster::start(&[]);
    let earlier = cluster.world.lock().choices.clone();
    let file = named(&cluster, "a readonly").unwrap();
    let mut world = cluster.world.lock();
    (world.choices, world.offline) = (earlier, Some(picket_log::Offline::NoQuorum));
    drop(world);
    assert_eq!(get_info(&cluster, 1, &file), Code::Unavailable);
    cluster.world.lock().is_loading = true;
    cluster.world.lock().offline = None;
    assert_eq!(get_info(&cluster, 1, &file), Code::Unavailable);
}

#[test]
fn with_one_host_off_the_others_fast_clock_locks_no_lncli_out() {
    picket_testbed::isolated(|| {
        let cluster = Cluster::start(&[]);
        let file = with(&named(&cluster, "a readonly").unwrap(), &timeout(60));
        clock::hear(0, clock::own_unix_ms() + 120_000);
        let code = get_info(&cluster, 0, &file);
        // `should_panic` cannot see into the sandbox.
        std::panic::catch_unwind(|| assert_eq!(code, Code::Ok)).expect_err("known bug mixed 8");
    });
}

#[test]
fn a_new_macaroons_life_counts_from_the_voted_clock_and_not_from_the_commands() {
    picket_testbed::isolated(|| {
        let vote = |days: u64| {
            (0..2).for_each(|other| clock::hear(other, clock::own_unix_ms() + days * 86_400_000));
        };
        let cluster = Cluster::start(&[]);
        vote(30);
        let file = named(&cluster, "a readonly --expires 90d").unwrap();
        for (days, code) in [(119, Code::Ok), (121, Code::Unauthenticated)] {
            vote(days);
            assert_eq!(get_info(&cluster, 0, &file), code);
        }
    });
}
