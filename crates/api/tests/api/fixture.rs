//! A cluster whose roles and channels the test sets by hand.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Secp256k1, SecretKey};
use bitcoin::{Address, Amount, BlockHash, FeeRate, OutPoint, TxOut, Txid};
use clap::Parser;
use parking_lot::Mutex;
use picket_api::model::{
    Channel, Closing, Fees, Htlc, Peer, Policy, PolicyChange, PolicyInForce, Progress, Snapshot,
    Stage, Tip,
};
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_api::proto::picket::Activity;
use picket_api::shared::{Choices, Outage};
use picket_api::{Api, Change, Consent, Failure, Health, Member, Node};
use picket_chain::{Close, Estimate, Funds, OwnAddress, Sweep};
use picket_channel::*;
use picket_config::{Config, HostId, Service, init};
use picket_graph::Network;
use picket_history::Forward;
use picket_log::{Cause, Epoch, Head, Offline, Release, Role, Status, Stop, Takeover};
use picket_onchain::Feerates;
use picket_router::{Applicant, OpenRequest};
use tokio::runtime::Runtime;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{self, Certificate, ClientTlsConfig, Endpoint};

/// Markup, a formula, a terminal escape and a change of text direction.
pub const HOSTILE: &str = "=<img src=x id=evil>\u{1b}[2J\u{202e},\"é";
pub const DEFAULT_FEES: Fees = Fees { base_msat: 1000, rate_ppm: 100, expiry_delta: 80 };

/// What the log and the node would say.
#[derive(Default)]
pub struct World {
    pub takeovers: Vec<Takeover>,
    pub outages: Vec<Outage>,
    pub choices: Arc<Choices>,
    pub health: Health,
    pub offline: Option<Offline>,
    /// Unlike the other ways to be offline, this parks nobody.
    pub is_store_full: bool,
    /// Whether the standbys have yet to load the log.
    pub is_loading: bool,
    pub is_tip_stale: bool,
    /// No instance has heard another machine's clock.
    pub has_lone_clocks: bool,
    /// No instance has heard from the store yet.
    pub has_no_head: bool,
    /// This one alone has not.
    pub cut_off: Option<HostId>,
    /// The holder's clock, as its latest head gives it.
    pub renewed_ms: u64,
    /// The newest, unless it is given.
    pub level: Option<picket_format::Level>,
    pub stop: Option<Stop>,
    pub stages: Vec<Stage>,
    pub fees: BTreeMap<ChannelKey, Fees>,
    pub last_inbound: Option<(i32, i32)>,
    pub interceptor: Option<picket_router::Interceptor>,
    pub rulings: Vec<(u64, u64, picket_router::Ruling)>,
    pub last_bounds: Option<picket_api::model::Bounds>,
    pub refuses_raises: bool,
    pub last_closing: Option<Closing>,
    pub progress: Option<Progress>,
    /// Whether an opening succeeds, as channel 0.
    pub is_opening_welcome: bool,
    /// Keeps openings waiting.
    pub is_peer_slow: bool,
    pub applicants: Vec<Applicant>,
    pub is_screening: bool,
    pub released: Vec<picket_router::Tool>,
    pub wallet: Funds,
    pub closes: BTreeMap<ChannelKey, Close>,
    pub blocks: Vec<(Height, BlockHash)>,
    /// How many of the last channels the host has yet to write to its list.
    pub unlisted: usize,
    pub forwards: Vec<Forward>,
    pub accounts: crate::books::Records,
    pub alerts: Vec<String>,
    pub network: Option<Arc<Network>>,
    /// Changes each snapshot.
    pub edit: Option<fn(&mut Snapshot)>,
    pub till: crate::paying::Till,
    /// How many of the next payments get no answer.
    pub unanswered_payments: usize,
    /// A host whose node never answers.
    pub stuck: Option<HostId>,
    /// A query of the ledger goes on until its caller has gone.
    pub is_history_endless: bool,
    /// The hosts that reach no peer.
    pub out_of_reach: Vec<HostId>,
    /// What befalls the cluster as soon as a handover has committed.
    pub offline_after_handover: Option<Offline>,
    /// What happens between the next call that moves money and its effect.
    pub before_effect: Option<Box<dyn FnOnce() + Send>>,
    /// How many such calls have had their effect.
    pub effects: usize,
    /// Each call that reached a node, and on which host.
    pub calls: Vec<(&'static str, HostId)>,
}

pub struct Cluster {
    pub world: Arc<Mutex<World>>,
    pub configs: [Config; 3],
    pub runtime: Runtime,
    /// Where commands are run.
    pub operator_host: usize,
    apis: Mutex<[Option<Api>; 3]>,
    meshes: Vec<tokio::task::AbortHandle>,
    _folder: tempfile::TempDir,
}

#[derive(Clone)]
pub struct Scripted(HostId, pub Arc<Mutex<World>>);

pub type Connection = InterceptedService<transport::Channel, Macaroon>;
pub type Lnd = LightningClient<Connection>;

#[derive(Clone)]
pub struct Macaroon(Vec<u8>);

impl Interceptor for Macaroon {
    fn call(&mut self, mut request: tonic::Request<()>) -> tonic::Result<tonic::Request<()>> {
        request.metadata_mut().insert("macaroon", hex::encode(&self.0).parse().unwrap());
        Ok(request)
    }
}

pub fn node_id(number: u8) -> NodeId {
    SecretKey::from_slice(&[number + 1; 32]).unwrap().public_key(&Secp256k1::new()).into()
}

#[track_caller]
pub fn eventually(holds: impl Fn() -> bool) {
    let began = std::time::Instant::now();
    while !holds() {
        assert!(began.elapsed() < Duration::from_secs(10), "it did not come about");
        std::thread::sleep(Duration::from_millis(5));
    }
}

pub fn scid(index: u64) -> u64 {
    (100 + index) << 40 | 1 << 16
}

pub fn funding(index: u64) -> OutPoint {
    OutPoint::new(Txid::hash(&index.to_be_bytes()), 0)
}

impl World {
    pub fn take_over(&mut self, host: HostId, cause: Cause) {
        let epoch = self.takeovers.len() as u64 + 1;
        self.takeovers.push(Takeover {
            epoch: Epoch(epoch),
            host: host.to_string(),
            holder: picket_log::HolderId([0; 8]),
            after: Default::default(),
            cause,
            memory_survived: true,
            at_unix_ms: epoch * 60_000,
            outage_ms: (epoch > 1).then_some(612),
        });
    }

    pub fn count(&self, call: &str) -> usize {
        self.calls.iter().filter(|(name, _)| *name == call).count()
    }
}

impl Cluster {
    /// Host 1 is active, with one channel in each of these stages. Channel `i` is with node `i + 1`.
    pub fn start(stages: &[Stage]) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let ips = picket_config::loopback::claim().unwrap();
        let args = init::Args::regtest(&folder.path().join("hosts"), ips, "http://127.0.0.1:1");
        let configs = init::write(&args).unwrap();
        let world = Arc::new(Mutex::new(World { stages: stages.to_vec(), ..World::default() }));
        world.lock().take_over(HostId::ALL[0], Cause::FirstStart);
        let file = picket_graph::File(folder.path().join("graph"));
        world.lock().network =
            Some(Network::new(node_id(0), bitcoin::constants::ChainHash::REGTEST, file).into());
        world.lock().choices = Choices::from_files(&configs[0]).into();

        let runtime = Runtime::new().unwrap();
        let mut meshes = Vec::new();
        let apis = configs.each_ref().map(|config| {
            let scripted = Scripted(config.host, world.clone());
            let (address, tls) = (config.listen(Service::NodeMesh), config.tls().unwrap());
            let api = Api::start(config, scripted.clone(), picket_mesh::Client::new(&tls)).unwrap();
            api.attach(Arc::new(scripted));
            let _entered = runtime.enter();
            let mesh = picket_mesh::serve(address, &tls, api.mesh_routes()).unwrap();
            meshes.push(runtime.spawn(mesh).abort_handle());
            Some(api)
        });
        Self {
            world,
            configs,
            runtime,
            operator_host: 1,
            apis: apis.into(),
            meshes,
            _folder: folder,
        }
    }

    /// Waits until so many calls have reached a node.
    pub fn await_calls(&self, count: usize) {
        eventually(|| self.world.lock().calls.len() >= count);
    }

    /// Gives a host an instance that reaches neither of the others. Commands still reach all three.
    pub fn cut_off(&self, host: usize) {
        self.stop_api(host);
        let mut config = self.configs[host].clone();
        for other in config.host.others() {
            let IpAddr::V4(ip) = config.ip(other) else { unreachable!("the hosts have IPv4") };
            config.cluster.hosts[other.index()] = IpAddr::V4((u32::from(ip) + 10).into()).into();
        }
        let (scripted, tls) = (Scripted(config.host, self.world.clone()), config.tls().unwrap());
        self.apis.lock()[host] =
            Api::start(&config, scripted, picket_mesh::Client::new(&tls)).unwrap().into();
    }

    pub fn stop_api(&self, host: usize) {
        self.apis.lock()[host] = None;
    }

    /// Ends a host's instance before any other host has called it.
    pub fn stop_host(&self, host: usize) {
        self.meshes[host].abort();
        eventually(|| self.meshes[host].is_finished());
        self.stop_api(host);
    }

    /// Connects to a host as LND's clients do, with these bytes as the macaroon file.
    pub fn connect(&self, host: usize, macaroon: Vec<u8>) -> Connection {
        let config = &self.configs[host];
        self.connect_at(config.url(config.host, Service::Api), host, macaroon)
    }

    /// The same by way of another port.
    pub fn connect_at(&self, url: String, host: usize, macaroon: Vec<u8>) -> Connection {
        self.connect_to(Endpoint::from_shared(url).unwrap(), host, macaroon)
    }

    /// As a caller that takes no byte of any answer.
    pub fn connect_deaf(&self, host: usize, macaroon: Vec<u8>) -> Connection {
        let url = self.configs[host].url(HostId::ALL[host], Service::Api);
        self.connect_to(
            Endpoint::from_shared(url).unwrap().initial_stream_window_size(0),
            host,
            macaroon,
        )
    }

    fn connect_to(&self, endpoint: Endpoint, host: usize, macaroon: Vec<u8>) -> Connection {
        let ca = Certificate::from_pem(self.configs[host].tls().unwrap().ca_pem);
        let endpoint = endpoint.tls_config(ClientTlsConfig::new().ca_certificate(ca)).unwrap();
        InterceptedService::new(
            self.runtime.block_on(endpoint.connect()).unwrap(),
            Macaroon(macaroon),
        )
    }

    pub fn admin_token(&self) -> Vec<u8> {
        std::fs::read(&self.configs[0].files.admin_token).unwrap()
    }

    pub fn lnd(&self, host: usize) -> Lnd {
        LightningClient::new(self.connect(host, self.admin_token()))
    }

    pub fn wait<T>(
        &self,
        call: impl Future<Output = tonic::Result<tonic::Response<T>>>,
    ) -> tonic::Result<T> {
        self.runtime.block_on(call).map(tonic::Response::into_inner)
    }

    /// Runs `picket ARGUMENTS`, by default on host 2, and returns what it printed or its error.
    pub fn picket(&self, arguments: &str) -> Result<String, String> {
        #[derive(Parser)]
        struct Picket {
            #[command(subcommand)]
            command: picket_api::cli::Command,
        }
        let config = self.configs[self.operator_host].path.display();
        let line = format!("picket {arguments} --config {config}");
        let parsed = Picket::try_parse_from(line.split(' ')).map_err(|error| error.to_string())?;
        let mut out = Vec::new();
        picket_api::cli::run_to(parsed.command, &mut out).map_err(|error| format!("{error:#}"))?;
        Ok(String::from_utf8(out).unwrap())
    }

    pub fn json(&self, arguments: &str) -> serde_json::Value {
        serde_json::from_str(&self.picket(&format!("{arguments} --json")).unwrap()).unwrap()
    }

    pub fn url(&self, host: usize, path: &str) -> String {
        format!("http://{}{path}", self.configs[host].listen(Service::Health))
    }

    pub fn get(&self, host: usize, path: &str) -> (u16, String) {
        let client = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let response = client.get(self.url(host, path)).send().unwrap();
        (response.status().as_u16(), response.text().unwrap())
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.world.lock().stuck = None;
        self.world.lock().is_history_endless = false;
        self.world.lock().is_peer_slow = false;
    }
}

impl Member for Scripted {
    fn is_clock_seconded(&self) -> bool {
        !self.1.lock().has_lone_clocks
    }

    fn reads_level(&self) -> picket_format::Level {
        picket_format::Level::NEWEST
    }

    fn status(&self) -> Status {
        let world = self.1.lock();
        let last = world.takeovers.last().unwrap();
        let head = Head {
            level: world.level.unwrap_or(picket_format::Level::NEWEST),
            epoch: last.epoch,
            host: last.host.clone(),
            holder: last.holder,
            sequence: Default::default(),
            start: Default::default(),
            lease_ms: 500,
            renewed_ms: world.renewed_ms,
            hash: Default::default(),
            released: world.stop.map(|_| Release {
                cause: Cause::Stop,
                to: None,
                stop: world.stop,
            }),
        };
        let role = match (last.host == self.0.to_string(), &world.offline) {
            (false, _) if world.is_loading => Role::Loading,
            (false, _) => Role::Standby,
            (true, None) => Role::Active,
            (true, Some(_)) => Role::Parked,
        };
        let (quorum, offline) = (world.offline.is_none(), world.offline.clone());
        let offline = offline.or(world.is_store_full.then_some(Offline::StoreFull));
        let eligible = !world.out_of_reach.contains(&self.0);
        let head = Some(head).filter(|_| !world.has_no_head && world.cut_off != Some(self.0));
        Status { role, head, quorum, offline, eligible, ..Status::default() }
    }

    fn takeovers(&self) -> Vec<Takeover> {
        self.1.lock().takeovers.clone()
    }

    fn outages(&self) -> Vec<Outage> {
        self.1.lock().outages.clone()
    }

    fn choices(&self) -> Arc<Choices> {
        self.1.lock().choices.clone()
    }

    fn health(&self) -> Health {
        self.1.lock().health.clone()
    }
}

impl Scripted {
    fn call<T>(
        &self,
        name: &'static str,
        answer: impl FnOnce(&mut World) -> T,
    ) -> Result<T, Failure> {
        self.1.lock().calls.push((name, self.0));
        let waits = |world: &World| {
            world.stuck == Some(self.0) || name == "forwards" && world.is_history_endless
        };
        while waits(&self.1.lock()) {
            if picket_history::Interest::current().has_ended() {
                self.1.lock().calls.push(("abandoned", self.0));
                return Err(Failure::Uncommitted);
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        Ok(answer(&mut self.1.lock()))
    }

    /// A call that moves money, once the node has come to it.
    fn spend(&self, name: &'static str, consent: &Consent) -> Result<(), Failure> {
        self.call(name, |_| ())?;
        take(&self.1, consent)
    }
}

/// Counts an effect, if its caller still consents.
pub fn take(world: &Mutex<World>, consent: &Consent) -> Result<(), Failure> {
    let meanwhile = world.lock().before_effect.take();
    meanwhile.into_iter().for_each(|happen| happen());
    consent.take().map(|()| world.lock().effects += 1)
}

/// 1,000,000 sat that we funded: 600,000.5 ours, 389,999.5 the peer's and 10,000 on its way to us.
fn channel(index: u64, stage: Stage, fees: Fees) -> Channel {
    let (key, keys) = Keys::from_seed(&[1; 32]).channel(ChannelKey(0)).public_keys();
    let party = |reserve| Party {
        keys: keys.clone(),
        dust_limit: Amount::from_sat(546),
        reserve: Amount::from_sat(reserve),
        delay: 144,
        htlc_minimum: Msat(1),
        max_accepted_htlcs: 483,
        max_in_flight: Msat(u64::MAX),
        upfront_script: None,
    };
    let (min_htlc, max_htlc) = (Msat(1), Msat(990_000_000));
    let policy = |fees| Policy {
        fees,
        min_htlc,
        max_htlc,
        disabled: false,
        inbound: (0, 0),
        updated_unix_s: 7,
    };
    let (amount, hash) = (Msat(10_000_000), PaymentHash([9; 32]));
    let (outpoint, capacity) = (funding(index), Amount::from_sat(1_000_000));
    Channel {
        key: ChannelKey(index),
        peer: node_id(index as u8 + 1),
        funding: picket_channel::Funding { outpoint, capacity, local_key: key, remote_key: key },
        terms: Arc::new(Terms {
            id: picket_channel::ChannelId::of_funding(outpoint),
            first_capacity: capacity,
            funder: Side::Local,
            pushed: Msat(0),
            public: index != 1,
            alias_only: false,
            minimum_depth: 3,
            local: party(10_000),
            remote: party(20_000),
        }),
        scid: (stage != Stage::Opening).then_some(ShortChannelId(scid(index))),
        alias: ShortChannelId(u64::MAX - index),
        peer_alias: None,
        stage,
        splices: None,
        is_given_up: false,
        is_forced: false,
        is_close_withheld: false,
        is_announced: index != 1 && stage != Stage::Opening,
        is_imported: false,
        close_address: None,
        memo: String::new(),
        agreed_close: None,
        uptime: picket_api::model::Uptime {
            watched: Duration::from_secs(90),
            connected: Duration::from_secs(60),
        },
        balances: Balances {
            local: Msat(600_000_500),
            remote: Msat(389_999_500),
            pending: amount,
            funder_cost: Amount::from_sat(1_000),
            feerate: Feerate(253),
        },
        counters: Counters::default(),
        updates: 5,
        htlcs: vec![Htlc {
            direction: Direction::Incoming,
            id: HtlcId(3),
            amount,
            hash,
            expiry: Height(900),
        }],
        policy: policy(fees),
        bounds: Default::default(),
        peer_policy: Some(policy(Fees { rate_ppm: 777, ..DEFAULT_FEES })),
    }
}

impl Node for Scripted {
    fn accounts(&self) -> &dyn picket_api::books::Accounts {
        self
    }

    fn snapshot(&self) -> Result<Snapshot, Failure> {
        self.call("snapshot", |world| {
            let fees = |index| world.fees.get(&ChannelKey(index)).copied().unwrap_or(DEFAULT_FEES);
            let channels: Vec<_> =
                (0..).zip(&world.stages).map(|(i, stage)| channel(i, *stage, fees(i))).collect();
            let peer = |channel: &Channel| {
                let address = SocketAddr::from(([192, 0, 2, 7], 9735));
                let connection = (channel.stage == Stage::Active).then_some((address, true));
                (channel.peer, Peer { alias: HOSTILE.into(), connection, ..Peer::default() })
            };
            let healthy = !world.is_tip_stale;
            let tip = Tip { height: Height(500), hash: BlockHash::all_zeros(), unix_s: 1, healthy };
            let mut snapshot = Snapshot {
                is_reconnecting: true,
                unsigned: Vec::new(),
                node_id: node_id(0),
                tip,
                peers: channels.iter().map(peer).collect(),
                channels,
            };
            world.edit.inspect(|edit| edit(&mut snapshot));
            snapshot
        })
    }

    fn activity(&self) -> Result<Activity, Failure> {
        self.call("activity", |world| Activity {
            channels: world.stages.len() as u64,
            settled: world.forwards.len() as u64,
            alerts: world.alerts.clone(),
            ..Activity::default()
        })
    }

    fn network(&self) -> Arc<Network> {
        self.1.lock().network.clone().expect("the cluster has made it")
    }

    fn payments(&self) -> Arc<dyn picket_api::Payments> {
        Arc::new(crate::paying::Cashier(self.1.clone()))
    }

    fn closes(
        &self,
        only: Option<std::collections::BTreeSet<ChannelKey>>,
    ) -> Result<BTreeMap<ChannelKey, Close>, Failure> {
        let mut closes = self.call("closes", |world| world.closes.clone())?;
        closes.retain(|key, _| only.as_ref().is_none_or(|only| only.contains(key)));
        Ok(closes)
    }

    fn closes_of(&self, keys: Vec<ChannelKey>) -> Result<BTreeMap<ChannelKey, Close>, Failure> {
        self.closes(Some(keys.into_iter().collect()))
    }

    fn htlc_outputs(
        &self,
        keys: Vec<ChannelKey>,
    ) -> Result<BTreeMap<ChannelKey, Vec<picket_onchain::PendingHtlc>>, Failure> {
        let htlc = picket_onchain::PendingHtlc {
            direction: Direction::Incoming,
            outpoint: funding(99),
            value: Amount::from_sat(10_000),
            is_second_stage: false,
            matures: Height(497),
        };
        self.call("htlc_outputs", |_| keys.iter().map(|key| (*key, vec![htlc])).collect())
    }

    fn blocks(&self, _: Option<(Height, BlockHash)>) -> Result<Vec<(Height, BlockHash)>, Failure> {
        Ok(self.1.lock().blocks.clone())
    }

    fn channel_list(&self) -> Result<(Vec<u8>, Vec<OutPoint>), Failure> {
        self.call("channel_list", |world| {
            let count = world.stages.len() - std::mem::take(&mut world.unlisted);
            (vec![count as u8], (0..count as u64).map(funding).collect())
        })
    }

    fn forwards(
        &self,
        selection: picket_history::Selection,
        skip: u64,
        limit: usize,
    ) -> Result<Vec<Forward>, Failure> {
        self.call("forwards", |world| {
            let within = world.forwards.iter().filter(|forward| selection.admits(forward));
            within.skip(skip as usize).take(limit).copied().collect()
        })
    }

    fn earned_msat(&self, unix_ms: u64) -> Result<u64, Failure> {
        Ok(self
            .forwards((unix_ms..u64::MAX).into(), 0, usize::MAX)?
            .iter()
            .map(|f| f.fee_msat)
            .sum())
    }

    fn wallet(&self) -> Result<(Funds, Amount), Failure> {
        self.call("wallet", |world| (world.wallet, Amount::from_sat(156_100)))
    }

    fn choices(&self) -> Result<Arc<Choices>, Failure> {
        self.call("choices", |world| world.choices.clone())
    }

    fn spending(&self) -> Result<(Arc<Choices>, picket_channel::Msat), Failure> {
        Ok((Node::choices(self)?, Default::default()))
    }

    fn permit(&self, _: String) -> Result<(), Failure> {
        Ok(())
    }

    fn choose(&self, change: Change) -> Result<Arc<Choices>, Failure> {
        let mut choices = Choices::clone(&self.1.lock().choices);
        change(&mut choices).map_err(|error| Failure::Refused(error.to_string()))?;
        self.1.lock().choices = choices.into();
        Node::choices(self)
    }

    fn set_policies(&self, changes: Vec<PolicyChange>) -> Result<Vec<PolicyInForce>, Failure> {
        self.call("set_fees", |world| {
            let set = |PolicyChange { key, fees, inbound, bounds }| {
                (world.last_bounds, world.last_inbound) = (bounds, inbound);
                let fees = *world.fees.entry(key).insert_entry(fees?).get();
                let Channel { funding, policy, bounds, .. } = channel(key.0, Stage::Active, fees);
                Some(PolicyInForce { funding: funding.outpoint, policy, bounds })
            };
            changes.into_iter().filter_map(set).collect()
        })
    }

    fn leases(&self) -> Result<Vec<picket_chain::Lease>, Failure> {
        Ok(Vec::new())
    }

    fn funder(&self) -> &dyn picket_api::funding::Funder {
        unimplemented!("openings in steps are tested on a cluster")
    }

    fn open(
        &self,
        _: Vec<OpenRequest>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Vec<OutPoint>, Failure> {
        if self.1.lock().is_peer_slow {
            self.call("propose", |_| ())?;
        }
        while self.1.lock().is_peer_slow {
            if !is_wanted() {
                return self.call("give_up", |_| Err(Failure::Refused("given up".into())))?;
            }
            std::thread::sleep(Duration::from_millis(10));
        }
        if self.1.lock().is_opening_welcome {
            return self.call("open", |_| vec![funding(0)]);
        }
        Err(Failure::Refused(format!("the peer said: {HOSTILE}")))
    }

    fn connect(&self, _: NodeId, _: PeerAddress, _: Duration) -> Result<(), Failure> {
        self.call("connect", |_| ())
    }

    fn disconnect(&self, _: NodeId) -> Result<(), Failure> {
        self.call("disconnect", |_| ())
    }

    fn applicants(&self) -> Vec<Applicant> {
        let mut world = self.1.lock();
        world.is_screening = true;
        std::mem::take(&mut world.applicants)
    }

    fn miss_acceptor(&self) {
        self.1.lock().is_screening = false;
    }

    fn set_interceptor(&self, tool: Option<picket_router::Interceptor>) {
        self.1.lock().interceptor = tool;
    }

    fn release(&self, tool: picket_router::Tool) {
        self.1.lock().released.push(tool);
    }

    fn commit_turns(&self) -> Result<(), Failure> {
        self.call("commit_turns", |_| ())
    }

    fn rule(&self, scid: ShortChannelId, htlc: HtlcId, ruling: picket_router::Ruling) {
        self.1.lock().rulings.push((scid.0, htlc.0, ruling));
    }

    fn judge(&self, _: NodeId, _: ChannelKey, _: Result<picket_channel::Acceptance, String>) {}

    fn fee_market(&self) -> Result<Feerates, Failure> {
        let [floor, normal, urgent] = [253, 2_500, 10_000].map(FeeRate::from_sat_per_kwu);
        self.call("fee_market", |_| Feerates { floor, normal, urgent })
    }

    fn bump(
        &self,
        what: picket_chain::Hurried,
        _: FeeRate,
        consent: Consent,
    ) -> Result<Txid, Failure> {
        self.spend("bump", &consent).map(|()| what.txid)
    }

    fn glance(&self) -> Snapshot {
        self.snapshot().unwrap()
    }

    fn close(&self, _: ChannelKey, how: Closing, consent: Consent) -> Result<(), Failure> {
        let has_rate = matches!(&how, Closing::ByAgreement(order) if order.feerate.is_some());
        if has_rate && self.1.lock().refuses_raises {
            return Err(Failure::Refused("that is no raise".into()));
        }
        self.spend("close", &consent).map(|()| self.1.lock().last_closing = Some(how))
    }

    fn splice(
        &self,
        _: ChannelKey,
        _: Option<picket_chain::Resize>,
        _: Option<FeeRate>,
        consent: Consent,
    ) -> Result<Option<Txid>, Failure> {
        self.spend("splice", &consent).map(|()| Some(Txid::all_zeros()))
    }

    fn progress(&self, _: ChannelKey, _: Option<Progress>) -> Result<Option<Progress>, Failure> {
        Ok(self.1.lock().progress)
    }

    fn import_status(&self) -> Result<picket_api::proto::picket::ImportStatus, Failure> {
        self.call("import_status", |_| Default::default())
    }

    fn import(
        &self,
        _: picket_api::moving::Request,
    ) -> Result<picket_api::moving::Standing, Failure> {
        self.call("import", |_| Default::default())
    }

    fn raise_level(&self) -> Result<(), Failure> {
        self.call("raise_level", |_| ())
    }

    fn vouch(&self, _: ChannelKey) -> Result<(), Failure> {
        self.call("vouch", |_| ())
    }

    fn new_address(&self) -> Result<Address, Failure> {
        Ok(Address::p2wsh(bitcoin::Script::new(), bitcoin::Network::Regtest))
    }

    fn withdraw(
        &self,
        _: picket_chain::Payees,
        _: picket_onchain::Outlay,
        consent: Consent,
    ) -> Result<Txid, Failure> {
        self.spend("withdraw", &consent).map(|()| Txid::all_zeros())
    }

    fn estimate(&self, _: Vec<TxOut>, _: Option<FeeRate>) -> Result<Estimate, Failure> {
        Err(Failure::Refused("the wallet is empty".into()))
    }

    fn addresses(&self) -> Result<Vec<OwnAddress>, Failure> {
        self.call("addresses", |_| Vec::new())
    }

    fn sweeps(&self) -> Result<Vec<Sweep>, Failure> {
        self.call("sweeps", |_| Vec::new())
    }

    fn reserve_with(&self, _: usize) -> Result<Amount, Failure> {
        Ok(self.wallet()?.1)
    }

    fn sign_message(&self, message: &[u8]) -> Result<String, Failure> {
        let key = SecretKey::from_slice(&[1; 32]).unwrap();
        self.call("sign_message", |_| lightning::util::message_signing::sign(message, &key))
    }

    fn stop(&self, id: picket_log::StopId) {
        let mut world = self.1.lock();
        world.stop = Some(Stop { id, is_confirmed: true, ticket: None });
        world.offline = Some(Offline::Stopped);
    }

    fn move_entry(&self, _: Option<HostId>) -> anyhow::Result<()> {
        anyhow::bail!("the cluster has no routed address")
    }

    fn hand_over(&self, to: Option<HostId>) {
        let mut world = self.1.lock();
        world.take_over(to.unwrap_or(self.0.others()[0]), Cause::Handover);
        world.offline = world.offline_after_handover.take();
    }
}
