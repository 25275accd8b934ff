//! What the search and `picket pay` conclude, over a cashier that sends nothing.

mod blinded;

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_api::model::{Snapshot, Stage};
use picket_api::proto::invoicesrpc::SettleInvoiceMsg;
use picket_api::proto::invoicesrpc::invoices_client::InvoicesClient;
use picket_api::proto::lnrpc::ChannelBalanceRequest;
use picket_api::proto::routerrpc::SendPaymentRequest;
use picket_api::proto::routerrpc::router_client::RouterClient;
use picket_api::{Changes, Consent, Failure, Page, PaymentError, Payments};
use picket_channel::{BlindedPath, Height, Keys, Msat, PaymentHash, Preimage, ShortChannelId};
use picket_history::clock;
use picket_router::own::*;
use tokio::sync::broadcast;

use crate::fixture::*;

type Ending = Result<Preimage, Fault>;

/// What the cashier answers, and what it was asked.
#[derive(Default)]
pub struct Till {
    /// How each attempt ends. Without it, attempts are refused.
    pub network: Option<fn(&mut World, &Path) -> Ending>,
    /// If there are any, the payment is in flight with them until it is begun again.
    orphans: Vec<Attempt>,
    /// What befalls the channels as a payment succeeds, which it then does as soon as it begins.
    on_success: Option<fn(&mut Snapshot)>,
    /// If set, the next attempt gets no answer. It says whether a successor knows of that attempt.
    pub loses_answer: Option<bool>,
    /// Whether every payment stays in flight.
    pub never_ends: bool,
    /// Keeps streams waiting for a change.
    changes: Vec<broadcast::Sender<PaymentHash>>,
    sent: Vec<(u64, Path)>,
    reason: Option<Reason>,
    /// The channels that the last invoice was to name.
    hinted: Vec<u64>,
    pub invoices: Vec<Invoice>,
    /// The limit of each page of them that was read.
    pub pages: Vec<usize>,
}

/// Every hash has a payment that found no route.
pub struct Cashier(pub Arc<Mutex<World>>);

impl Cashier {
    fn note(&self, call: &'static str) {
        self.0.lock().calls.push((call, picket_config::HostId::ALL[0]));
    }
}

#[tonic::async_trait]
impl Payments for Cashier {
    async fn add_invoice(&self, new: NewInvoice) -> Result<Invoice, PaymentError> {
        self.0.lock().till.hinted = new.hints.iter().map(|it| it.0[0].short_channel_id).collect();
        Err(Refused::Exists.into())
    }

    async fn cancel_invoice(
        &self,
        _: PaymentHash,
        consent: Consent,
    ) -> Result<Option<Invoice>, Failure> {
        take(&self.0, &consent).map(|()| None)
    }

    async fn end_unknown(
        &self,
        _: PaymentHash,
        preimage: Option<picket_channel::Preimage>,
    ) -> Result<(), PaymentError> {
        self.note("end_unknown");
        if self.0.lock().till.never_ends {
            return std::future::pending().await;
        }
        Err(Refused::Invalid(format!("with a preimage: {}", preimage.is_some())).into())
    }

    async fn settle_invoice(
        &self,
        _: picket_channel::Preimage,
    ) -> Result<Option<Invoice>, PaymentError> {
        tokio::time::sleep(Duration::from_secs(5)).await;
        Err(Refused::Unsure("the node trusts its chain tip").into())
    }

    async fn invoice(&self, hash: PaymentHash) -> Result<Option<Invoice>, Failure> {
        Ok(self.0.lock().till.invoices.iter().find(|it| it.hash == hash).cloned())
    }

    async fn invoices(&self, page: Page) -> Result<Vec<Invoice>, Failure> {
        if self.0.lock().is_history_endless {
            self.note("invoices");
            return std::future::pending().await;
        }
        self.0.lock().till.pages.push(page.limit);
        let mut all = self.0.lock().till.invoices.clone();
        all.retain(|it| page.admits(it.index, 0, (it.state != InvoiceState::Open).then_some(true)));
        Ok(page.cut(all, |it| it.index))
    }

    async fn counters(&self) -> Result<Counters, Failure> {
        let (all, mut counters) = (&self.0.lock().till.invoices, Counters::default());
        counters.invoices = all.len() as u64;
        counters.receipts = all.iter().filter(|it| it.state != InvoiceState::Open).count() as u64;
        Ok(counters)
    }

    async fn begin(&self, _: Order, _: Duration, consent: Consent) -> Result<u64, PaymentError> {
        take(&self.0, &consent)?;
        let mut world = self.0.lock();
        match world.unanswered_payments.checked_sub(1) {
            Some(left) => {
                world.unanswered_payments = left;
                Err(Failure::Uncommitted.into())
            }
            None => {
                world.edit = world.till.on_success.or(world.edit);
                drop(world);
                self.note("begin");
                Ok(1)
            }
        }
    }

    async fn send(
        &self,
        _: PaymentHash,
        _: Option<u64>,
        call: u64,
        path: Path,
        blinded: Option<&BlindedPath>,
        consent: Consent,
    ) -> Result<Attempt, PaymentError> {
        assert!(blinded.is_none() || path.seal_to(blinded, PaymentHash([0; 32]), [1; 32]).is_ok());
        if self.0.lock().till.sent.iter().all(|(earlier, _)| *earlier != call) {
            take(&self.0, &consent)?;
        }
        let loses_answer = self.0.lock().till.loses_answer.take();
        if let Some(is_sent) = loses_answer {
            self.0.lock().till.sent.extend(is_sent.then_some((call, path)));
            self.note("send");
            return std::future::pending().await;
        }
        self.note("send");
        let mut world = self.0.lock();
        world.till.sent.push((call, path.clone()));
        let result = world.till.network.ok_or(Refused::GivenUp)?(&mut world, &path);
        Ok(Attempt { id: 1, call, path, sent_unix_ms: 0, end: Some(End { unix_ms: 0, result }) })
    }

    async fn rest_of_path(&self, _: BlindedPath) -> Option<BlindedPath> {
        None
    }

    async fn end(&self, _: PaymentHash, _: u64, reason: Reason) -> Result<(), Failure> {
        self.0.lock().till.reason = Some(reason);
        self.note("end");
        Ok(())
    }

    async fn payment(&self, hash: PaymentHash, _: Option<u64>) -> Result<Option<Payment>, Failure> {
        let world = self.0.lock();
        let is_orphan = !world.till.orphans.is_empty() && world.count("begin") == 0;
        let status = match world.till.on_success {
            Some(_) => Status::Succeeded(Preimage([0; 32])),
            None if is_orphan || world.till.never_ends => Status::InFlight,
            None => Status::Failed(Reason::NoRoute),
        };
        let payment = serde_json::json!({
            "index": 1,
            "order": Order { hash, amount: Msat(1000), request: String::new() },
            "created_unix_ms": 0,
            "attempts": world.till.orphans,
            "status": status,
        });
        Ok(Some(serde_json::from_str(&payment.to_string()).unwrap()))
    }

    async fn payments(&self, _: Page) -> Result<(Vec<Payment>, u64), Failure> {
        Ok((Vec::new(), 0))
    }

    fn changes(&self) -> Changes {
        let ((sender, changes), till) = (broadcast::channel(1), &mut self.0.lock().till);
        till.changes.extend(till.never_ends.then_some(sender));
        Changes(changes)
    }
}

const PAID: Ending = Ok(Preimage([0; 32]));

fn pay_command() -> String {
    let (amount, lifetime) = (Some(Msat(1000)), Duration::from_secs(600));
    let unix_s = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let new = NewInvoice { amount, lifetime, ..Default::default() };
    let invoice = new.sign(&Keys::from_seed(&[7; 32]), bitcoin::Network::Regtest, unix_s, [1; 32]);
    format!("pay {} --host 1", invoice.unwrap().request)
}

/// To the first channel's peer, and in parts if need be.
fn request(amt: i64) -> SendPaymentRequest {
    let (dest, payment_hash, payment_addr) = (node_id(1).0.to_vec(), vec![3; 32], vec![4; 32]);
    SendPaymentRequest { dest, payment_hash, payment_addr, amt, ..Default::default() }
}

fn start(cluster: &Cluster, request: SendPaymentRequest) {
    let mut router = RouterClient::new(cluster.connect(0, cluster.admin_token()));
    cluster.wait(router.send_payment_v2(request)).unwrap();
}

/// Waits for so many attempts, and gives each one's call and route.
fn attempts(cluster: &Cluster, count: usize) -> Vec<(u64, Path)> {
    let began = Instant::now();
    loop {
        std::thread::sleep(Duration::from_millis(5));
        let till = &cluster.world.lock().till;
        if till.sent.len() >= count {
            return till.sent.clone();
        }
        assert!(till.reason.is_none(), "it gave up: {:?}, after {:?}", till.reason, till.sent);
        assert!(began.elapsed() < Duration::from_secs(60), "the search is stuck");
    }
}

fn one_peer(snapshot: &mut Snapshot) {
    snapshot.channels.iter_mut().for_each(|channel| channel.peer = node_id(1));
}

#[test]
fn pay_reports_no_failure_while_a_call_may_still_arrive() {
    let (cluster, pay) = (Cluster::start(&[Stage::Active]), pay_command());
    assert!(cluster.picket(&pay).unwrap_err().contains("nothing was paid"));
    cluster.world.lock().unanswered_payments = 1;
    let error = cluster.picket(&pay).unwrap_err();
    assert!(error.contains("cannot tell") && !error.contains("nothing was paid"), "{error}");
}

#[test]
fn a_standby_passes_back_a_slow_refusal_to_settle() {
    let cluster = Cluster::start(&[Stage::Active]);
    let mut invoices = InvoicesClient::new(cluster.connect(1, cluster.admin_token()));
    let call = invoices.settle_invoice(SettleInvoiceMsg { preimage: vec![1; 32] });
    let in_time = async { tokio::time::timeout(Duration::from_secs(40), call).await.unwrap() };
    let refusal = cluster.wait(in_time).unwrap_err();
    assert_eq!(refusal.code(), tonic::Code::Unavailable);
    assert!(refusal.message().contains("still held"), "{refusal}");
}

#[test]
fn after_a_takeover_a_search_waits_for_the_peer_that_it_needs() {
    let cluster = Cluster::start(&[Stage::Inactive]);
    let (dest, payment_hash) = (node_id(1).0.to_vec(), vec![3; 32]);
    let request = SendPaymentRequest { dest, payment_hash, amt: 1000, ..Default::default() };
    let mut router = RouterClient::new(cluster.connect(0, cluster.admin_token()));
    cluster.wait(router.send_payment_v2(request)).unwrap();
    std::thread::sleep(Duration::from_millis(300));
    cluster.world.lock().stages = vec![Stage::Active];
    while cluster.world.lock().count("end") == 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(cluster.world.lock().count("send"), 1);
}

#[test]
fn long_after_an_outage_it_does_not() {
    let cluster = Cluster::start(&[Stage::Inactive]);
    cluster.world.lock().edit = Some(|snapshot| snapshot.is_reconnecting = false);
    start(&cluster, request(1000));
    assert_eq!(refusal(&cluster), Reason::InsufficientBalance);
}

#[test]
fn a_channel_that_refuses_a_payment_gives_way_to_another_with_the_same_peer() {
    let cluster = Cluster::start(&[Stage::Active; 3]);
    cluster.world.lock().edit = Some(one_peer);
    cluster.world.lock().till.network = Some(|_, path| match path.hops[0].scid.0 == scid(2) {
        true => PAID,
        false => Err(Fault { from: Some(0), code: 0x1007, data: Vec::new() }),
    });
    start(&cluster, request(1000));
    let used = attempts(&cluster, 3).into_iter().map(|(_, path)| path.hops[0].scid.0);
    assert_eq!(Vec::from_iter(used), [0, 1, 2].map(scid));
}

#[test]
fn a_payment_in_parts_can_take_nearly_all_that_its_channels_can_send() {
    let cluster = Cluster::start(&[Stage::Active; 3]);
    cluster.world.lock().edit = Some(|snapshot| {
        one_peer(snapshot);
        for (channel, sat) in snapshot.channels.iter_mut().zip([313_000, 197_000, 71_000]) {
            Arc::make_mut(&mut channel.terms).local.reserve =
                bitcoin::Amount::from_sat(600_000 - sat);
            Arc::make_mut(&mut channel.terms).funder = picket_channel::Side::Remote;
        }
    });
    cluster.world.lock().till.network = Some(|_, _| PAID);
    start(&cluster, request(581_000));
    let parts = attempts(&cluster, 3).into_iter().map(|(_, path)| path.amount());
    assert_eq!(parts.sum::<Msat>(), Msat(581_000_000));
}

/// Each channel has room for nine parts of this dust, and the payee would hold them all.
#[test]
fn no_part_is_sent_unless_all_fit_within_their_channels_limits() {
    for (channels, sent) in [(1, 0), (2, 12)] {
        let cluster = Cluster::start(&vec![Stage::Active; channels]);
        cluster.world.lock().edit = Some(one_peer);
        cluster.world.lock().till.network = Some(|_, _| PAID);
        start(&cluster, SendPaymentRequest { max_shard_size_msat: 520_000, ..request(12 * 520) });
        while cluster.world.lock().count("end") == 0 && cluster.world.lock().till.sent.len() < 12 {
            std::thread::sleep(Duration::from_millis(10));
        }
        assert_eq!(cluster.world.lock().till.sent.len(), sent);
    }
}

/// Waits until the search gives up, and says why. It must have sent nothing.
fn refusal(cluster: &Cluster) -> Reason {
    loop {
        std::thread::sleep(Duration::from_millis(5));
        let till = &cluster.world.lock().till;
        assert_eq!(till.sent.len(), 0);
        if let Some(reason) = till.reason {
            return reason;
        }
    }
}

#[test]
fn no_part_is_sent_unless_each_has_a_slot() {
    let request = |parts: i64| SendPaymentRequest {
        max_shard_size_msat: 20_000_000,
        ..request(parts * 20_000)
    };
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().edit =
        Some(|it| Arc::make_mut(&mut it.channels[0].terms).remote.max_accepted_htlcs = 5);
    cluster.world.lock().till.network = Some(|_, _| PAID);
    start(&cluster, request(6));
    assert_eq!(refusal(&cluster), Reason::NoRoute);
    cluster.world.lock().till.reason = None;
    start(&cluster, request(5));
    assert_eq!(attempts(&cluster, 5).len(), 5);
}

#[test]
fn a_payment_that_a_limit_forbids_is_not_blamed_on_the_balance() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.picket("settings set channels.max_dust_sat=0").unwrap();
    start(&cluster, request(100));
    assert_eq!(refusal(&cluster), Reason::NoRoute);
}

#[test]
fn a_large_payment_waits_for_its_peer_although_small_ones_are_forbidden() {
    let cluster = Cluster::start(&[Stage::Inactive]);
    cluster.picket("settings set channels.max_unclaimable_sat=0").unwrap();
    cluster.world.lock().till.network = Some(|_, _| PAID);
    start(&cluster, request(200_000));
    std::thread::sleep(Duration::from_millis(300));
    cluster.world.lock().stages = vec![Stage::Active];
    assert_eq!(attempts(&cluster, 1)[0].1.amount(), Msat(200_000_000));
}

#[test]
fn a_payment_is_not_given_up_over_a_balance_that_has_since_grown() {
    // Alone, the drained channel cannot send enough. Beside another, there is no route.
    for channels in [1, 2] {
        let cluster = Cluster::start(&vec![Stage::Active; channels]);
        cluster.world.lock().till.network = Some(|_, _| PAID);
        cluster.world.lock().edit = Some(|it| it.channels[0].balances.local = Msat(5_000_000));
        let mut router = RouterClient::new(cluster.connect(0, cluster.admin_token()));
        cluster.wait(cluster.lnd(0).channel_balance(ChannelBalanceRequest {})).unwrap();
        cluster.world.lock().edit = None;
        cluster.wait(router.send_payment_v2(request(100_000))).unwrap();
        assert_eq!(attempts(&cluster, 1)[0].1.amount(), Msat(100_000_000));
    }
}

#[test]
fn an_invoice_names_private_channels_whose_peers_are_away_after_the_others() {
    use Stage::*;
    let cluster = Cluster::start(&[Inactive, InDoubt, ShuttingDown, Closed, Active]);
    cluster.world.lock().edit = Some(|it| {
        it.channels.iter_mut().for_each(|channel| Arc::make_mut(&mut channel.terms).public = false);
        it.peers.get_mut(&node_id(1)).unwrap().is_absent = true;
    });
    let request = picket_api::proto::lnrpc::Invoice { private: true, ..Default::default() };
    cluster.wait(cluster.lnd(0).add_invoice(request)).unwrap_err();
    assert_eq!(cluster.world.lock().till.hinted, [4, 1, 0].map(scid));
}

#[test]
fn no_attempt_takes_its_expiry_from_a_stale_tip() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().is_tip_stale = true;
    start(&cluster, request(1000));
    while cluster.world.lock().count("snapshot") < 2 && cluster.world.lock().count("end") == 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    cluster.world.lock().edit = Some(|it| (it.tip.height, it.tip.healthy) = (Height(505), true));
    assert_eq!(attempts(&cluster, 1)[0].1.hops[0].expiry, Height(505 + 83));
}

#[test]
fn a_payee_that_is_ahead_of_our_tip_is_tried_again_once_we_have_caught_up() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().till.network = Some(|world, _| {
        world.edit = Some(|it| it.tip.height = Height(502));
        let data = [&[0; 8][..], &505u32.to_be_bytes()].concat();
        Err(Fault { from: Some(1), code: 0x400f, data })
    });
    start(&cluster, request(1000));
    let expiries = attempts(&cluster, 2).into_iter().map(|(_, path)| path.hops[0].expiry.0);
    assert_eq!(Vec::from_iter(expiries), [500 + 83, 502 + 83]);
    while cluster.world.lock().count("end") == 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    let till = &cluster.world.lock().till;
    assert_eq!((till.sent.len(), till.reason), (2, Some(Reason::IncorrectDetails)));
}

#[test]
fn a_loop_comes_back_by_the_alias_that_the_peer_chose() {
    let cluster = Cluster::start(&[Stage::Active; 2]);
    cluster.world.lock().edit = Some(|snapshot| {
        one_peer(snapshot);
        for channel in &mut snapshot.channels {
            (Arc::make_mut(&mut channel.terms).alias_only, channel.peer_alias) =
                (true, Some(ShortChannelId(70 + channel.key.0)));
        }
    });
    assert_eq!(ids_of_a_loop(&cluster), [u64::MAX, 71]);
}

/// LND refuses the real id of any private channel, once it has given that an alias.
#[test]
fn a_loop_comes_back_by_the_peers_alias_over_any_private_channel() {
    let cluster = Cluster::start(&[Stage::Active; 2]);
    cluster.world.lock().edit = Some(|snapshot| {
        one_peer(snapshot);
        for channel in &mut snapshot.channels {
            (Arc::make_mut(&mut channel.terms).public, channel.peer_alias) =
                (false, Some(ShortChannelId(70 + channel.key.0)));
        }
    });
    assert_eq!(ids_of_a_loop(&cluster), [scid(0), 71]);
}

fn ids_of_a_loop(cluster: &Cluster) -> Vec<u64> {
    let (dest, outgoing_chan_id) = (node_id(0).0.to_vec(), scid(0));
    let round =
        SendPaymentRequest { dest, outgoing_chan_id, allow_self_payment: true, ..request(1000) };
    start(cluster, SendPaymentRequest { fee_limit_sat: 10, ..round });
    attempts(cluster, 1).remove(0).1.hops.iter().map(|hop| hop.scid.0).collect()
}

/// The peer can send about 370,000 sat on each channel, and 60,000 in one HTLC.
#[test]
fn the_last_peers_largest_htlc_bounds_each_part_of_a_loop_and_its_balance_their_sum() {
    let cluster = Cluster::start(&[Stage::Active; 3]);
    cluster.world.lock().till.network = Some(|_, _| PAID);
    cluster.world.lock().edit = Some(|snapshot| {
        one_peer(snapshot);
        let policies = snapshot.channels.iter_mut().flat_map(|it| &mut it.peer_policy);
        policies.for_each(|policy| policy.max_htlc = Msat(60_000_000));
    });
    let (dest, outgoing_chan_id) = (node_id(0).0.to_vec(), scid(0));
    let round =
        SendPaymentRequest { dest, outgoing_chan_id, allow_self_payment: true, ..request(400_000) };
    start(&cluster, SendPaymentRequest { fee_limit_sat: 1_000, ..round });
    let ends = Vec::from_iter(attempts(&cluster, 8).into_iter().map(|(_, path)| path.hops[1]));
    assert!(ends.iter().all(|hop| hop.amount == Msat(50_000_000)), "{ends:?}");
    let parts = [1, 2].map(|index| ends.iter().filter(|hop| hop.scid.0 == scid(index)).count());
    assert_eq!(parts, [7, 1]);
}

fn orphan(call: u64, sat: u64) -> Attempt {
    let (scid, amount) = (ShortChannelId(scid(0)), Msat(sat * 1000));
    let hops = vec![Hop { node: node_id(1), scid, amount, expiry: Height(583) }];
    Attempt { id: call, call, path: Path { hops, ..Path::default() }, sent_unix_ms: 0, end: None }
}

#[test]
fn a_search_that_takes_up_a_payment_sends_only_what_is_missing() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().till =
        Till { orphans: vec![orphan(7, 600)], network: Some(|_, _| PAID), ..Till::default() };
    start(&cluster, request(1000));
    let sent = attempts(&cluster, 2).into_iter().map(|(call, path)| (call == 7, path.amount().0));
    assert_eq!(Vec::from_iter(sent), [(true, 600_000), (false, 400_000)]);
}

#[test]
fn pay_sends_again_for_a_payment_in_flight_that_may_have_lost_its_search() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().till.orphans = vec![orphan(7, 1)];
    cluster.world.lock().unanswered_payments = 1;
    let (pay, cluster) = (pay_command(), Arc::new(cluster));
    let payer = cluster.clone();
    let command = std::thread::spawn(move || payer.picket(&pay));
    assert_eq!(attempts(&cluster, 1)[0].0, 7);
    command.join().unwrap().unwrap_err();
}

#[test]
fn the_read_after_a_payment_shows_the_new_balance() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().till.on_success =
        Some(|it| it.channels[0].balances.local = Msat(5_000_000));
    let mut lnd = cluster.lnd(0);
    let mut router = RouterClient::new(cluster.connect(0, cluster.admin_token()));
    let mut updates = cluster.wait(router.send_payment_v2(request(1000))).unwrap();
    cluster.runtime.block_on(updates.message()).unwrap().unwrap();
    let balance = cluster.wait(lnd.channel_balance(ChannelBalanceRequest {})).unwrap();
    assert_eq!(balance.local_balance.unwrap().sat, 4_000);
}

#[test]
fn an_outvoted_clock_does_not_decide_whether_an_invoice_has_expired() {
    // The clock is the whole process's.
    picket_testbed::isolated(|| {
        let cluster = Cluster::start(&[]);
        let true_unix_ms = clock::own_unix_ms() + 3_600_000;
        (0..2).for_each(|other| clock::hear(other, true_unix_ms));
        let error = cluster.picket(&pay_command()).unwrap_err();
        assert!(error.contains("invoice expired"), "{error}");
    });
}

#[test]
fn pay_cannot_tell_after_any_error_that_follows_the_payments_start() {
    let (cluster, pay) = (Cluster::start(&[Stage::Active]), pay_command());
    cluster.world.lock().till.never_ends = true;
    let error = std::thread::scope(|scope| {
        let paying = scope.spawn(|| cluster.picket(&pay));
        eventually(|| cluster.world.lock().count("begin") > 0);
        cluster.world.lock().choices = Arc::default();
        paying.join().unwrap().unwrap_err()
    });
    assert!(error.contains("cannot tell"), "{error}");
}

#[test]
fn an_invoice_names_a_public_channel_until_it_can_be_announced() {
    let cluster = Cluster::start(&[Stage::Active; 2]);
    cluster.world.lock().edit = Some(|it| {
        Arc::make_mut(&mut it.channels[1].terms).public = true;
        it.channels[1].scid = Some(ShortChannelId::new(Height(it.tip.height.0 - 4), 1, 0));
    });
    let request = picket_api::proto::lnrpc::Invoice { private: true, ..Default::default() };
    cluster.wait(cluster.lnd(0).add_invoice(request)).unwrap_err();
    assert_eq!(cluster.world.lock().till.hinted.len(), 1);
}

#[test]
fn the_balance_with_which_a_channel_moved_in_is_not_shown_as_pushed() {
    let cluster = Cluster::start(&[Stage::Active; 2]);
    cluster.world.lock().edit = Some(|it| {
        it.channels
            .iter_mut()
            .for_each(|it| Arc::make_mut(&mut it.terms).pushed = picket_channel::Msat(7_000));
        it.channels[1].is_imported = true;
    });
    let request = picket_api::proto::lnrpc::ListChannelsRequest::default();
    let listed = cluster.wait(cluster.lnd(0).list_channels(request)).unwrap().channels;
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it.push_amount_sat)), [7, 0]);
}

/// The first peer's way is free and has six hops. The second's costs 20 sat, and has two.
#[test]
fn a_payment_with_a_long_message_takes_a_route_that_leaves_room_for_it() {
    use picket_api::proto::lnrpc::{HopHint, RouteHint};
    let hint = |nodes: &[u8], fee_base_msat| {
        let hop = |node: &u8| HopHint {
            node_id: node_id(*node).to_string(),
            chan_id: (*node).into(),
            fee_base_msat,
            ..Default::default()
        };
        RouteHint { hop_hints: nodes.iter().map(hop).collect() }
    };
    let request = |bytes| SendPaymentRequest {
        dest: node_id(20).0.to_vec(),
        route_hints: vec![hint(&[1, 11, 12, 13, 14], 0), hint(&[2], 20_000)],
        dest_custom_records: [(70_000, vec![0; bytes])].into(),
        fee_limit_sat: 100,
        ..request(1_000)
    };
    let cluster = Cluster::start(&[Stage::Active; 2]);
    cluster.world.lock().till.network = Some(|_, _| PAID);
    for (sent, bytes, hops) in [(0, 10, 6), (1, 1_000, 2)] {
        start(&cluster, request(bytes));
        assert_eq!(attempts(&cluster, sent + 1)[sent].1.hops.len(), hops);
    }
    let mut router = RouterClient::new(cluster.connect(0, cluster.admin_token()));
    let refusal = cluster.wait(router.send_payment_v2(request(1_300))).unwrap_err();
    assert!(refusal.message().contains("do not fit in an onion"), "{refusal}");
}

#[test]
fn an_offer_is_not_called_corrupt() {
    let refusal = Cluster::start(&[]).picket("pay LNO1PGX9GETNWSS8VETRW3HHYUC").unwrap_err();
    assert!(refusal.to_string().contains("BOLT 12, and Picket pays no offers"), "{refusal}");
}
