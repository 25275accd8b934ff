//! The node's own invoices and payments. One shard has those that are open, and the history the
//! rest. Each passes to the history within one record, so a look at the shard and then at the
//! history misses none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_api::{Changes, Consent, Failure, Only, Page, PaymentError, Payments, QueryLane};
use picket_channel::{BlindedPath, Keys, PaymentHash, Preimage};
use picket_history::{Archive, History, Own, OwnKind, OwnPage, clock};
use picket_router::Shard;
use picket_router::own::{
    Attempt, Counters, HOME, Invoice, InvoiceState, NewInvoice, Order, Path, Payment, Reason,
    Refused,
};
use tokio::sync::{Mutex, MutexGuard, OnceCell};

use super::{COMMIT_WITHIN, refused};
use crate::active::Active;
use crate::background;
use crate::history::Historian;
use crate::instance::Instance;

const LOOKUPS_AT_ONCE: usize = 16;
const LISTS_AT_ONCE: usize = 2;
/// A successor trusts its tip only once it has heard from a source.
const SURE_WITHIN: Duration = Duration::from_secs(10);
const SETTLE_AGAIN_AFTER: Duration = Duration::from_millis(100);
/// No invoice that is dated further ahead is paid. This allows for a payee in any wrong time zone.
const PAYEE_AHEAD_S: u64 = 24 * 60 * 60;

pub struct Cashier {
    active: Active,
    history: Arc<Historian>,
    keys: Keys,
    network: bitcoin::Network,
    /// Held from the look at a hash's past until the shard has acted on it, so that no payment for
    /// that hash begins and ends in between.
    turns: [Mutex<()>; 256],
    /// Paying needs these, so lists take none of their threads.
    lookups: QueryLane,
    lists: QueryLane,
    /// The first lookup reads every unfolded segment. The others wait for it, or each would do the same.
    first_pass: OnceCell<()>,
}

impl Cashier {
    pub fn new(instance: &Instance, keys: Keys, network: bitcoin::Network) -> Self {
        let (active, history) = (instance.active.wait().clone(), instance.history.clone());
        Self {
            active,
            history,
            keys,
            network,
            lookups: QueryLane::new(LOOKUPS_AT_ONCE),
            lists: QueryLane::new(LISTS_AT_ONCE),
            first_pass: OnceCell::new(),
            turns: std::array::from_fn(|_| Mutex::new(())),
        }
    }

    /// Tells the shard, of each keysend, whether its hash is sure never to have had an invoice.
    pub async fn vet_keysends(self: Arc<Self>) {
        let mut changes = self.changes();
        loop {
            for hash in self.home(|shard| shard.waiting_keysends()).await {
                let _turn = self.turn(hash).await;
                let is_new = match self.find_invoice(hash).await {
                    Ok(None) => {
                        self.forgotten_unix_ms(OwnKind::Invoice, hash).await.map(|it| it.is_none())
                    }
                    found => found.map(|_| false),
                };
                match is_new {
                    Ok(is_new) => self.home(move |shard| shard.decide_keysend(hash, is_new)).await,
                    Err(_) => self.home(move |shard| shard.drop_keysend(hash)).await,
                }
            }
            changes.any().await;
        }
    }

    async fn turn(&self, hash: PaymentHash) -> MutexGuard<'_, ()> {
        self.turns[usize::from(hash.0[0])].lock().await
    }

    async fn home<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Shard) -> T + Send + 'static,
    ) -> T {
        self.active.workers.ask(HOME, job).await
    }

    /// Has the shard do `job`, if the caller still consents when its turn comes.
    async fn act<T: Send + 'static>(
        &self,
        consent: Consent,
        job: impl FnOnce(&mut Shard) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        self.home(move |shard| consent.take().map(|()| job(shard))).await
    }

    async fn past<T: Send + 'static>(
        &self,
        query: impl Fn(&Archive, &History) -> Result<T, picket_history::Error> + Send + 'static,
    ) -> Result<T, Failure> {
        let history = self.history.clone();
        let pass = move || {
            history
                .despite_folding(|archive| archive.summarize(&history.snapshot()))
                .map_err(refused)
        };
        // A lookup that a gap bears on reports it.
        self.first_pass.get_or_init(async || _ = self.lookups.run(pass).await).await;
        let history = self.history.clone();
        self.lookups
            .run(move || {
                history
                    .despite_folding(|archive| query(archive, &history.snapshot()))
                    .map_err(refused)
            })
            .await
    }

    async fn confirmed<T>(&self, answer: T) -> Result<T, Failure> {
        let confirmed = tokio::time::timeout(COMMIT_WITHIN, self.active.journal.confirm(answer));
        confirmed.await.map_err(|_| Failure::Uncommitted)
    }

    async fn ended<T: From<Own>>(
        &self,
        kind: OwnKind,
        hash: PaymentHash,
        index: Option<u64>,
    ) -> Result<Option<T>, Failure> {
        let entry = self.past(move |archive, past| archive.find_own(past, kind, hash.0, index));
        Ok(entry.await?.map(T::from))
    }

    /// The ended items that `page` admits, as many as it has room for.
    /// Those that have ended, of the `count` that had begun at the look at the shard. A later one may
    /// be behind one that is open, and in neither place.
    async fn ended_page<T: From<Own>>(
        &self,
        kind: OwnKind,
        page: Page,
        count: u64,
    ) -> Result<Vec<T>, Failure> {
        let Page { indices, created_unix_s, only, limit, from_end } = page;
        let indices = *indices.start()..=count.min(*indices.end());
        if only == Only::Open || indices.is_empty() {
            return Ok(Vec::new());
        }
        let only_paid = only == Only::Paid;
        let page = OwnPage { kind, indices, created_unix_s, only_paid, limit, from_end };
        let history = self.history.clone();
        let entries = self.lists.run(move || {
            let list = |archive: &Archive| archive.own_page(&history.snapshot(), &page);
            background::report(|| history.despite_folding(list)).map_err(refused)
        });
        Ok(entries.await?.into_iter().map(T::from).collect())
    }

    async fn find_invoice(&self, hash: PaymentHash) -> Result<Option<Invoice>, Failure> {
        match self.home(move |shard| shard.state().own().invoices.get(&hash).cloned()).await {
            None => self.ended(OwnKind::Invoice, hash, None).await,
            open => Ok(open),
        }
    }

    async fn find_payment(
        &self,
        hash: PaymentHash,
        index: Option<u64>,
    ) -> Result<Option<Payment>, Failure> {
        let open = self.home(move |shard| shard.state().own().payments.get(&hash).cloned()).await;
        match open.filter(|open| index.is_none_or(|index| index == open.index)) {
            None if index.is_none() => {
                let last = self.past(move |archive, past| archive.last_payment(past, hash.0));
                Ok(last.await?.map(Payment::from))
            }
            None => self.ended(OwnKind::Payment, hash, index).await,
            open => Ok(open),
        }
    }

    /// Runs `job`, unless the last payment for `hash` has ended and was paid, or `is_answer`. Then
    /// it gives that payment.
    async fn unless_ended<T: Send + 'static>(
        &self,
        (hash, order): (PaymentHash, Option<&Order>),
        is_answer: impl Fn(&Payment) -> bool,
        job: impl FnOnce(&mut Shard) -> Result<T, Failure> + Clone + Send + 'static,
    ) -> Result<Result<T, Payment>, Failure> {
        let _turn = self.turn(hash).await;
        let is_open = move |shard: &Shard| shard.state().own().payments.contains_key(&hash);
        let at_once = job.clone();
        if let Some(done) = self.home(move |shard| is_open(shard).then(|| at_once(shard))).await {
            return Ok(Ok(done?));
        }
        // Nothing follows a payment that succeeded, so it is the last.
        match self.ended::<Payment>(OwnKind::Payment, hash, None).await? {
            Some(last) if last.preimage().is_some() || is_answer(&last) => Ok(Err(last)),
            _ => {
                let dated_unix_s = order.and_then(Order::dated_unix_s);
                if dated_unix_s > Some(clock::unix_ms() / 1000 + PAYEE_AHEAD_S) {
                    return Err(refused(
                        "the invoice is dated over a day ahead; check the payee's clock, and ours",
                    ));
                }
                self.ensure_newer_than_losses(hash, dated_unix_s).await?;
                Ok(Ok(self.home(job).await?))
            }
        }
    }

    async fn forgotten_unix_ms(
        &self,
        kind: OwnKind,
        hash: PaymentHash,
    ) -> Result<Option<u64>, Failure> {
        self.past(move |archive, past| archive.forgotten_unix_ms(past, kind, hash.0)).await
    }

    /// Refuses a hash whose payment may have been in history that is written off.
    async fn ensure_newer_than_losses(
        &self,
        hash: PaymentHash,
        dated_unix_s: Option<u64>,
    ) -> Result<(), Failure> {
        let Some(lost_unix_ms) = self.forgotten_unix_ms(OwnKind::Payment, hash).await? else {
            return Ok(());
        };
        // A hold invoice may have the hash of another node's.
        let is_ours_and_unpaid = move |shard: &mut Shard| {
            shard.state().own().invoices.get(&hash).is_some_and(|it| it.state == InvoiceState::Open)
        };
        if self.home(is_ours_and_unpaid).await {
            return Ok(());
        }
        let payments = self.home(|shard| {
            let book = shard.state().own();
            let open = book.payments.values().map(|it| (it.index, it.created_unix_ms / 1000));
            (book.counters.payments, Vec::from_iter(open))
        });
        let (count, open) = payments.await;
        let lost =
            self.past(move |archive, past| archive.lost_payment_unix_s(past, count, open.clone()));
        let after_lost_payments = lost.await?.map_or(0, |unix_s| unix_s + PAYEE_AHEAD_S + 1);
        let safe_unix_s = after_lost_payments.max(lost_unix_ms.div_ceil(1000));
        if dated_unix_s >= Some(safe_unix_s) {
            return Ok(());
        }
        let when = match after_lost_payments.saturating_sub(clock::unix_ms() / 1000) {
            0 => String::new(),
            wait_s => format!(" in {} min", wait_s.div_ceil(60)),
        };
        Err(refused(format!(
            "this may have been paid already, in history that is written off; \
             ask the payee whether it was, and only if not, for a new invoice{when}"
        )))
    }
}

#[tonic::async_trait]
impl Payments for Cashier {
    async fn add_invoice(&self, invoice: NewInvoice) -> Result<Invoice, PaymentError> {
        let unix_s = clock::unix_ms() / 1000;
        let may_be_old = invoice.preimage.is_some() || invoice.hold.is_some();
        let invoice = invoice.sign(&self.keys, self.network, unix_s, rand::random())?;
        if may_be_old && self.forgotten_unix_ms(OwnKind::Invoice, invoice.hash).await?.is_some() {
            return Err(refused(
                "an invoice with this hash may have been paid, in history that is written off; \
                 let the node choose the preimage, or try another hash",
            )
            .into());
        }
        let turn = self.turn(invoice.hash).await;
        let added = match may_be_old && self.find_invoice(invoice.hash).await?.is_some() {
            true => Err(Refused::Exists),
            false => self.home(|shard| shard.add_invoice(invoice)).await,
        };
        drop(turn);
        Ok(self.confirmed(added).await??)
    }

    async fn cancel_invoice(
        &self,
        hash: PaymentHash,
        consent: Consent,
    ) -> Result<Option<Invoice>, Failure> {
        self.act(consent, move |shard| shard.cancel_invoice(hash)).await?;
        self.invoice(hash).await
    }

    async fn settle_invoice(&self, preimage: Preimage) -> Result<Option<Invoice>, PaymentError> {
        let give_up = Instant::now() + SURE_WITHIN;
        while let Err(why) = self.home(move |shard| shard.settle_invoice(preimage)).await {
            if Instant::now() >= give_up {
                return Err(self.confirmed(why).await?.into());
            }
            tokio::time::sleep(SETTLE_AGAIN_AFTER).await;
        }
        Ok(self.invoice(preimage.hash()).await?)
    }

    async fn invoice(&self, hash: PaymentHash) -> Result<Option<Invoice>, Failure> {
        self.confirmed(self.find_invoice(hash).await?).await
    }

    async fn invoices(&self, page: Page) -> Result<Vec<Invoice>, Failure> {
        let wanted = page.clone();
        let open = self.active.workers.read(HOME, move |shard| {
            let book = shard.state().own();
            let open = book.invoices_in(wanted.indices.clone()).filter(|invoice| {
                !invoice.state.is_final()
                    && wanted.admits(invoice.index, invoice.created_unix_s, None)
            });
            let open: Vec<_> = match (wanted.only, wanted.from_end) {
                (Only::Paid, _) => Vec::new(),
                (_, true) => open.rev().take(wanted.limit).cloned().collect(),
                (_, false) => open.take(wanted.limit).cloned().collect(),
            };
            (open, book.counters.invoices)
        });
        let (open, total) = open.await;
        let all = [self.ended_page(OwnKind::Invoice, page.clone(), total).await?, open].concat();
        self.confirmed(page.cut(all, |invoice| invoice.index)).await
    }

    async fn counters(&self) -> Result<Counters, Failure> {
        let counters = self.active.workers.read(HOME, |shard| shard.state().own().counters);
        self.confirmed(counters.await).await
    }

    async fn begin(
        &self,
        order: Order,
        patience: Duration,
        consent: Consent,
    ) -> Result<u64, PaymentError> {
        let (hash, copy) = (order.hash, order.clone());
        let begun = self.unless_ended(
            (hash, Some(&order)),
            |_| false,
            move |shard| consent.take().map(|()| shard.begin_payment(copy, patience)),
        );
        let begun = begun.await?.unwrap_or(Err(Refused::Paid));
        let confirmed = self.confirmed(begun.clone()).await;
        if let (Ok(index), Err(_)) = (begun, &confirmed) {
            self.home(move |shard| shard.give_up_payment(hash, index, Reason::Error)).await;
        }
        Ok(confirmed??)
    }

    async fn send(
        &self,
        hash: PaymentHash,
        index: Option<u64>,
        call: u64,
        path: Path,
        blinded: Option<&BlindedPath>,
        consent: Consent,
    ) -> Result<Attempt, PaymentError> {
        let sealed = path
            .seal_to(blinded, hash, rand::random())
            .map_err(|why| Refused::Invalid(why.into()))?;
        let (mut changes, route) = (self.changes(), path.clone());
        let sent = if let Some(index) = index {
            self.act(consent, move |shard| shard.continue_payment(hash, index, call, route, sealed))
                .await?
        } else {
            let is_answer = |last: &Payment| last.made_by(call, &path).is_some();
            let send = move |shard: &mut Shard| {
                let open = shard.state().own().payments.get(&hash);
                if open.is_none_or(|it| it.made_by(call, &route).is_none()) {
                    consent.take()?;
                }
                Ok(shard.send_attempt(hash, call, route, sealed))
            };
            self.unless_ended((hash, None), is_answer, send).await?.unwrap_or_else(|last| {
                Ok((last.index, last.admit(call, &path)?.expect("it is paid, or has this call")))
            })
        };
        let (index, id) = match sent {
            Ok(sent) => sent,
            Err(why) => return Err(self.confirmed(why).await?.into()),
        };
        loop {
            let payment = self.find_payment(hash, Some(index)).await?;
            let mut attempts = payment.into_iter().flat_map(|payment| payment.attempts);
            match attempts.find(|attempt| attempt.id == id && attempt.end.is_some()) {
                Some(ended) => return Ok(self.active.journal.confirm(ended).await),
                None => changes.of(hash).await,
            }
        }
    }

    async fn rest_of_path(&self, path: BlindedPath) -> Option<BlindedPath> {
        self.home(|shard| shard.rest_of_path(path)).await
    }

    async fn end(&self, hash: PaymentHash, index: u64, reason: Reason) -> Result<(), Failure> {
        self.home(move |shard| shard.give_up_payment(hash, index, reason)).await;
        self.confirmed(()).await
    }

    async fn end_unknown(
        &self,
        hash: PaymentHash,
        preimage: Option<Preimage>,
    ) -> Result<(), PaymentError> {
        let mut changes = self.changes();
        let ended = self.home(move |shard| shard.end_payment(hash, preimage)).await;
        while ended.is_ok() && self.home(move |shard| shard.has_unknown_attempt(hash)).await {
            changes.of(hash).await;
        }
        Ok(self.confirmed(ended).await??)
    }

    async fn payment(
        &self,
        hash: PaymentHash,
        index: Option<u64>,
    ) -> Result<Option<Payment>, Failure> {
        self.confirmed(self.find_payment(hash, index).await?).await
    }

    async fn payments(&self, page: Page) -> Result<(Vec<Payment>, u64), Failure> {
        let wanted = page.clone();
        let open = self.active.workers.read(HOME, move |shard| {
            let book = shard.state().own();
            let open = (book.payments.values()).filter(|payment| {
                wanted.admits(payment.index, payment.created_unix_ms / 1000, None)
            });
            let open = wanted.cut(open.collect(), |payment| payment.index);
            (open.into_iter().cloned().collect::<Vec<_>>(), book.counters.payments)
        });
        let (open, total) = open.await;
        let all = [self.ended_page(OwnKind::Payment, page.clone(), total).await?, open].concat();
        self.confirmed((page.cut(all, |payment| payment.index), total)).await
    }

    fn changes(&self) -> Changes {
        Changes(self.active.workers.payments.subscribe())
    }
}
