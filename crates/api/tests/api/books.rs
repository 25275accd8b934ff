//! The books, the record of actions and failed forwards, as operators and their tools read them.

use std::ops::Range;
use std::sync::Arc;

use picket_api::Failure;
use picket_api::books::{Accounts, Observed, Statement, TransactionPage};
use picket_api::model::Stage;
use picket_api::proto::routerrpc::SubscribeHtlcEventsRequest;
use picket_api::proto::routerrpc::router_client::RouterClient;
use picket_chain::{Purse, Worth};
use picket_channel::{Height, HtlcId};
use picket_history::{Action, Answer, Booking, Books, Entry, Failed, Kind, Line, Reason};
use picket_router::{HtlcEvent, HtlcStep};
use serde_json::json;
use tokio::sync::broadcast;

use crate::fixture::{Cluster, HOSTILE, Scripted, scid};

pub struct Records {
    lines: Vec<Line>,
    wallet_msat: i64,
    pub entries: Vec<Entry>,
    pub is_pressed_for_room: bool,
    pub unconfirmed: Vec<picket_history::Transaction>,
    pub failures: Vec<Failed>,
    events: broadcast::Sender<Arc<[Observed]>>,
    pub readers: Vec<String>,
}

impl Default for Records {
    fn default() -> Self {
        let (lines, wallet_msat, entries, failures, is_pressed_for_room) = Default::default();
        Self {
            lines,
            wallet_msat,
            entries,
            is_pressed_for_room,
            unconfirmed: Vec::new(),
            failures,
            events: broadcast::Sender::new(4),
            readers: Vec::new(),
        }
    }
}

impl Accounts for Scripted {
    fn statement(&self, _: Range<u64>) -> Result<Statement, Failure> {
        let records = &self.1.lock().accounts;
        let books = Books::of(records.lines.iter().cloned().map(Booking::Line));
        let worth = Worth { wallet_msat: records.wallet_msat, ..Worth::default() };
        Ok(Statement { books, worth, in_transit_msat: 0 })
    }

    fn write_off(&self) -> Result<picket_history::WriteOff, Failure> {
        Ok(Default::default())
    }

    fn book_deposit(&self, amount_msat: u64) -> Result<(), Failure> {
        self.1.lock().accounts.lines.push(Line::new(0, Kind::Deposit, amount_msat as i64));
        Ok(())
    }

    fn fill(&self, empty: TransactionPage) -> Result<TransactionPage, Failure> {
        Ok(empty)
    }

    fn purse(&self) -> Result<Purse, Failure> {
        let unconfirmed = self.1.lock().accounts.unconfirmed.clone();
        let raised_closes = bitcoin::Amount::ZERO;
        Ok(Purse {
            height: Height(0),
            coins: Vec::new(),
            unconfirmed,
            labels: Default::default(),
            raised_closes,
        })
    }

    fn is_pressed_for_room(&self) -> bool {
        self.1.lock().accounts.is_pressed_for_room
    }

    fn remember(&self, entry: Entry) {
        self.1.lock().accounts.entries.push(entry);
    }

    fn commit(&self) {}

    fn actions(
        &self,
        _: Range<u64>,
        _: usize,
        wanted: &(dyn Fn(&Action) -> bool + Sync),
    ) -> Result<Vec<(Action, Option<Answer>)>, Failure> {
        let entries = self.1.lock().accounts.entries.clone();
        let pairs = entries.chunks(2).filter_map(|pair| match pair {
            [Entry::Action(action), Entry::Answer(answer)] if action.id == answer.id => {
                wanted(action).then(|| (action.clone(), Some(answer.clone())))
            }
            _ => panic!("{pair:?}"),
        });
        Ok(pairs.collect())
    }

    fn visit_failures(&self, visit: &mut dyn FnMut(&Failed)) {
        self.1.lock().accounts.failures.iter().for_each(visit);
    }

    fn subscribe(&self, credential: &str) -> broadcast::Receiver<Arc<[Observed]>> {
        self.1.lock().accounts.readers.push(credential.into());
        self.1.lock().accounts.events.subscribe()
    }
}

#[test]
fn an_export_runs_on_from_the_balance_before_it_and_fails_if_the_books_are_wrong() {
    let cluster = Cluster::start(&[]);
    let lines =
        [(0, Kind::Deposit, 9_000), (1, Kind::Withdrawal, -2_000), (2, Kind::BumpFee, -1_000)];
    let lines = lines.map(|(day, kind, change)| Line::new(day * 86_400_000, kind, change));
    cluster.world.lock().accounts =
        Records { lines: lines.into(), wallet_msat: 6_000, ..Records::default() };
    assert_eq!(
        cluster.picket("export --csv --since 1970-01-02 --until 1970-01-03").unwrap(),
        "time,kind,change_msat,moved_msat,balance_msat,channel,reference,note\n\
         1970-01-02T00:00:00.000Z,withdrawal,-2000,0,7000,,,\n"
    );
    let summary = cluster.json("export --summary");
    assert_eq!(
        [0, 1, 2].map(|row| summary[row]["balance_msat"].as_i64()),
        [None, None, Some(6_000)]
    );

    cluster.world.lock().accounts.wallet_msat += 1;
    for command in ["export --until 1970-01-02", "balance"] {
        let error = cluster.picket(command).unwrap_err();
        assert!(error.contains("6000 msat") && error.contains("hold 6001"), "{error}");
    }
    assert_eq!(cluster.json("book-deposit 1")[0]["books_msat"], 6_001);
}

#[test]
fn each_change_is_recorded_once_with_its_token_arguments_and_answer() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.picket("channels").unwrap();
    cluster.picket("fees 100x1x0 --rate-ppm 7").unwrap();
    cluster.picket("close =1+1").unwrap_err();
    let admin = format!("admin:{}", cluster.json("token")[0]["id"].as_str().unwrap());

    let actions = cluster.json("actions --token admin");
    let columns = ["token", "call", "outcome", "request"];
    let rows: Vec<_> =
        actions.as_array().unwrap().iter().map(|it| columns.map(|name| &it[name])).collect();
    let expected = json!([
        [admin, "SetFees", "ok", "channels=[100x1x0] rate_ppm=7"],
        [admin, "CloseChannel", "error", "channel==1+1"],
    ]);
    assert_eq!(json!(rows), expected);
    assert!(actions[1]["error"].as_str().unwrap().contains("neither a short channel id"));
    assert_eq!(cluster.json("actions --call setfees").as_array().unwrap().len(), 1);
    assert_eq!(cluster.json("actions --token readonly"), json!([]));
}

#[test]
fn failures_are_filtered_and_added_up_with_the_most_fees_missed_first() {
    let cluster = Cluster::start(&[Stage::Active; 3]);
    let failures = [
        (0, 1, 5, Reason::NoBalance),
        (0, 2, 90, Reason::Downstream),
        (2, 1, 7, Reason::NoBalance),
        (1, 0, 1, Reason::FeeTooLow),
    ];
    let failed = |(unix_ms, (from, to, fee_msat, reason))| {
        let (incoming_scid, outgoing_scid, amount_msat) = (scid(from), scid(to), fee_msat * 1000);
        Failed {
            unix_ms,
            incoming_scid,
            outgoing_scid,
            amount_msat,
            fee_msat,
            reason,
            limit: (reason == Reason::NoBalance).then_some(picket_history::Limit::Balance),
        }
    };
    cluster.world.lock().accounts.failures = (0..).zip(failures).map(failed).collect();
    let ask = |arguments: &str, columns: &[&str]| {
        let rows = cluster.json(&format!("failures {arguments}"));
        let pick =
            |row: &serde_json::Value| Vec::from_iter(columns.iter().map(|it| row[it].clone()));
        json!(Vec::from_iter(rows.as_array().unwrap().iter().map(pick)))
    };
    assert_eq!(
        ask("--reason ours --summary to", &["to", "reason", "count", "largest_msat", "fee_msat"]),
        json!([["101x1x0", "no-balance", 2, 7_000, 12], ["100x1x0", "fee-too-low", 1, 1_000, 1]])
    );
    assert_eq!(
        ask("--reason ours --summary", &["to", "limit", "fee_msat", "remedy"]),
        json!([
            [null, "balance", 12, picket_history::Limit::Balance.remedy()],
            [null, null, 1, null]
        ])
    );
    assert_eq!(ask("--from 100x1x0", &["fee_msat", "ours"]), json!([[5, true], [90, false]]));
    assert_eq!(ask("--to 101x1x0 --limit 1", &["from"]), json!([["102x1x0"]]));
    assert_eq!(ask("--summary pair", &["count"]), json!([[1], [1], [1], [1]]));
    assert!(cluster.picket("failures --reason empty").unwrap_err().contains("no-balance"));
    let csv = cluster.picket("failures --csv").unwrap();
    assert!(csv.contains("'=<img") && !csv.contains(HOSTILE), "{csv}");
}

#[test]
fn a_subscriber_that_does_not_read_holds_nothing_up_and_is_told_what_it_missed() {
    let cluster = Cluster::start(&[]);
    let mut router = RouterClient::new(cluster.connect(1, cluster.admin_token()));
    let mut events =
        cluster.wait(router.subscribe_htlc_events(SubscribeHtlcEventsRequest {})).unwrap();
    let step = HtlcStep::Resolved(HtlcId(1), None);
    let event = HtlcEvent { unix_ms: 1, incoming: None, outgoing: None, step, limit: None };
    let round: Arc<[_]> =
        vec![Observed { event, incoming_scid: 0, outgoing_scid: 1 }; 10_000].into();
    (0..1_000).for_each(|_| drop(cluster.world.lock().accounts.events.send(round.clone())));
    let end = std::iter::repeat_with(|| cluster.runtime.block_on(events.message()));
    let end = end.into_iter().find(|next| !matches!(next, Ok(Some(_)))).unwrap();
    assert_eq!(end.unwrap_err().code(), tonic::Code::ResourceExhausted);
}
