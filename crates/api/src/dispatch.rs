//! Gets each call to the active instance, wherever it is, and waits out a takeover.
//!
//! A standby passes calls on as plain HTTP/2 without decoding them.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderName};
use axum::response::Response;
use http_body_util::BodyExt;
use picket_config::{Config, HostId, Service};
use picket_log::{Epoch, Head, Offline, Role};
use picket_mesh::Caller;
use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tokio::time::{Instant, sleep};
use tonic::metadata::MetadataMap;
use tonic::service::Routes;
use tonic::transport::{Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::access::{Access, Holder, Tokens, presented};
use crate::books::actions::{self, Begun};
use crate::budget::Budget;
use crate::callers::Line;
use crate::consent::{Consent, Lapse};
use crate::crashes;
use crate::instance::Instance;
use crate::links::Links;
use crate::methods::{
    Call, OPEN_CHANNEL, URGENT, check_size, moves_money, outlasts_call_timeout, spends_coins,
    weight,
};
use crate::resend::{
    CALL_NUMBER, HAS_WAITED, fenced, is_unstarted, never_arrived, rebuild, unstarted,
};
use crate::spending::rules;
use crate::stamp::{CALLERS_STAMP, Stamp, TOO_LATE};
use crate::streams::{HangUp, heard_while, until};

/// Holds the [`Stamp`] of a call that a standby passed on. That is never passed on again.
const PASSED_ON: &str = "picket-passed-on";
/// Beside that stamp, for how many more milliseconds a call that moves money could then start.
const WANTED_MS: &str = "picket-wanted-ms";
/// Marks a copy that may wait for the end of what an earlier copy began, and may begin nothing.
const ONLY_FOLLOWS: &str = "picket-only-follows";
/// How long a call waits for there to be an active instance.
const PATIENCE: Duration = Duration::from_secs(10);
const SECOND_PATIENCE: Duration = Duration::from_secs(1);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// How long a standby that does not know a token waits, in case its log is about to show it.
const NEW_TOKEN_WITHIN: Duration = Duration::from_millis(500);
/// An instance that has just started hears another clock within this.
const OTHER_CLOCK_WITHIN: Duration = Duration::from_secs(2);
/// The news of a handover may overtake an answer that was sent before it.
const LAST_ANSWER_WITHIN: Duration = Duration::from_millis(250);
/// A call that moves money and has no stamp starts only within this time of a sign from its caller.
const CALLER_WITHIN: Duration = Duration::from_secs(5);
const ASK_CALLER_EVERY: Duration = Duration::from_secs(1);
const CALLER_SILENT: &str = "the caller may have left: it did not answer an HTTP/2 PING within 5 s, \
    or connected by HTTP/1 longer ago than that";
const LOOK_FIRST: &str = "it may have taken effect, so look before you repeat it";
const OPENS_ANYWAY: &str = "if its PSBT was not finalized yet, broadcast nothing. Otherwise the \
    channel goes on opening, so do not repeat the call";
const CONNECT_WITHIN: Duration = Duration::from_secs(2);
/// gRPC's clients take 8 KiB of headers.
const MAX_MESSAGE_BYTES: usize = 6 << 10;
/// An eighth of what the smallest quota keeps for claims.
const URGENT_RECORD_BYTES: usize = 64 << 10;

pub struct Dispatcher {
    instance: Arc<Instance>,
    pub tokens: Tokens,
    local: Routes,
    hosts: [Links; 3],
    ca_pem: String,
    /// Settings change one call at a time, in order of arrival. A call reads what it does not set.
    setting: Arc<Mutex<()>>,
    /// Readers have their own, and so cannot keep the operator out.
    for_readers: Budget,
    for_operators: Budget,
    /// No other caller can keep the seed's key from revoking it.
    for_keyholder: Budget,
    /// What urgent calls have logged since the store last had room.
    urgent_bytes: AtomicUsize,
}

/// The other host has finished with a call, and says to try again.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.message())]
struct Declined(Status);

/// How to reach a host's API, trusting only the cluster's authority.
pub fn endpoint(config: &Config, host: HostId, ca_pem: &[u8]) -> anyhow::Result<Endpoint> {
    let called = config.member_address(host, Service::Api);
    let tls =
        ClientTlsConfig::new().domain_name(called.address.to_string()).timeout(CONNECT_WITHIN);
    // A host that has lost power never closes its connections.
    Ok(Endpoint::from_shared(format!("https://{called}"))?
        .tls_config_with_verifier(tls, config.member().verifier(ca_pem)?)?
        .connect_timeout(CONNECT_WITHIN)
        .http2_keep_alive_interval(CONNECT_WITHIN)
        .keep_alive_timeout(PATIENCE / 2))
}

pub async fn dispatch(State(dispatcher): State<Arc<Dispatcher>>, request: Request) -> Response {
    dispatcher.answer(request).await.unwrap_or_else(Status::into_http)
}

impl Dispatcher {
    pub fn new(instance: Arc<Instance>, local: Routes, ca_pem: &str) -> anyhow::Result<Self> {
        Ok(Self {
            tokens: Tokens::new(instance.clone())?,
            instance,
            local,
            hosts: Default::default(),
            ca_pem: ca_pem.into(),
            setting: Arc::default(),
            for_readers: Budget::default(),
            for_operators: Budget::default(),
            for_keyholder: Budget::default(),
            urgent_bytes: AtomicUsize::new(0),
        })
    }

    /// Lets a caller make the call at `path`, or says why not.
    pub async fn admit(
        &self,
        path: &str,
        parts: &mut Parts,
    ) -> Result<(Call, Holder, &Budget), Status> {
        if let Some(ConnectInfo(from)) = parts.extensions.get::<ConnectInfo<SocketAddr>>() {
            self.tokens.note_address(&mut parts.headers, from.ip());
        }
        self.await_token(&parts.headers).await?;
        self.await_clock(&parts.headers).await?;
        let (call, holder) = self.tokens.admit(path, &parts.headers)?;
        let budget = match holder.access {
            Access::Keyholder => &self.for_keyholder,
            Access::Admin => &self.for_operators,
            Access::Read | Access::Fees => &self.for_readers,
        };
        Ok((call, holder, budget))
    }

    async fn answer(self: Arc<Self>, request: Request) -> Result<Response, Status> {
        let (mut parts, body) = request.into_parts();
        let (call, mut holder, budget) = self.admit(parts.uri.clone().path(), &mut parts).await?;
        let mut request = Request::from_parts(parts, body);
        let place = budget.enter(call.is_stream())?;
        let is_watched = call == Call::Duplex || spends_coins(call, request.uri().path());
        let caller = (is_watched && !request.headers().contains_key(PASSED_ON))
            .then(|| self.instance.callers.introduce(self.instance.config.host, &mut request));
        if !call.is_stream() {
            let (parts, body) =
                self.deliver(call, holder.access, request, budget).await?.into_parts();
            let body = if call.is_read() { budget.send(body).await? } else { body };
            return Ok(Response::from_parts(parts, body));
        }
        let advice = if request.uri().path() == OPEN_CHANNEL { OPENS_ANYWAY } else { "call again" };
        if outlasts_call_timeout(call, request.uri().path()) {
            holder.grant.caveats = holder.grant.caveats.lasting();
        }
        let hang_up = HangUp::default();
        if call == Call::Duplex && caller.is_some() {
            request = hang_up.mark(request);
        }
        let response = self.deliver(call, holder.access, request, budget).await?;
        let epoch = self.epoch();
        let end = async move {
            let _held = (place, caller);
            loop {
                sleep(LOOK_AGAIN_AFTER).await;
                if let Some(status) = self.tokens.lapse(&holder) {
                    return status;
                } else if self.epoch() != epoch {
                    return Status::unavailable(format!("another host has taken over; {advice}"));
                } else if let Some(status) = self.cut_off(advice) {
                    return status;
                }
            }
        };
        Ok(response.map(|body| hang_up.heed(until(body, advice, end))))
    }

    fn epoch(&self) -> Option<Epoch> {
        self.instance.member.status().head.map(|head| head.epoch)
    }

    /// Ends the waits on a host that would not hear of a takeover. One with a full store would.
    fn cut_off(&self, advice: &str) -> Option<Status> {
        let offline = self.instance.member.status().offline.filter(|it| *it != Offline::StoreFull);
        offline.map(|reason| Status::unavailable(format!("{reason}; {advice}")))
    }

    async fn deliver(
        self: &Arc<Self>,
        call: Call,
        access: Access,
        request: Request,
        budget: &Budget,
    ) -> Result<Response, Status> {
        let (mut parts, body) = request.into_parts();
        let (body, mut stream) =
            if call == Call::Duplex { (Body::empty(), Some(body)) } else { (body, None) };
        let body = budget.receive(body, weight(call, parts.uri.path())).await?;
        check_size(call, parts.uri.path(), &body)?;
        let passed_on = parts.headers.remove(PASSED_ON);
        if call == Call::Repeatable && passed_on.is_none() {
            parts.headers.insert(CALL_NUMBER, rand::random::<u64>().into());
        }
        let wanted_ms =
            parts.headers.remove(WANTED_MS).and_then(|it| it.to_str().ok()?.parse().ok());
        let stamps = [(passed_on.as_ref(), wanted_ms), (parts.headers.get(CALLERS_STAMP), None)]
            .map(|(stamp, wanted_ms)| Some((Stamp::from_header(stamp?)?, wanted_ms.unwrap_or(0))));
        let is_asked_by_standby = stamps[0].is_some();
        let stamps = Vec::from_iter(stamps.into_iter().flatten().filter(|_| !call.is_read()));
        let moves_money = moves_money(call, parts.uri.path());
        let mut only_follows = parts.headers.contains_key(ONLY_FOLLOWS);
        let mut caller =
            parts.extensions.get::<Caller>().filter(|_| moves_money && !is_asked_by_standby);
        let (mut wanted_until, mut stamped_until) = (None, None);
        let mut copy = || match stream.take() {
            Some(stream) => rebuild(&parts, &body).map(|_| tonic::body::Body::new(stream)),
            None => rebuild(&parts, &body),
        };
        // A copy that went unanswered, and may yet arrive.
        let mut stray: Option<Stamp> = None;
        let mut may_have_acted = false;
        let mut obstacle = "no instance is active; see `picket status`".to_owned();

        let has_waited = parts.headers.contains_key(HAS_WAITED);
        let mut give_up = Instant::now() + if has_waited { SECOND_PATIENCE } else { PATIENCE };
        loop {
            // Nothing may be checked before the wait for a turn.
            let turn = match call == Call::Set
                && self.instance.is_serving(&self.instance.member.status())
            {
                true => tokio::select! {
                    biased;
                    turn = self.setting.clone().lock_owned() => Some(turn),
                    Some(never) = keep_asking(caller, &mut wanted_until) => match never {},
                },
                false => None,
            };
            let status = self.instance.member.status();
            let head = status.head.as_ref();
            if head.is_some_and(|head| stamps.iter().any(|(stamp, _)| stamp.has_expired(head))) {
                return Err(turned_away(TOO_LATE, may_have_acted));
            }
            if let Some(it) = caller.filter(|_| Some(Instant::now()) >= wanted_until) {
                // A caller that does not answer must hold up nobody else.
                drop(turn);
                match it.seen_within(CALLER_WITHIN).await {
                    Some(seen) => wanted_until = Some(Instant::from(seen) + CALLER_WITHIN),
                    None if may_have_acted => (caller, only_follows) = (None, true),
                    None => return Err(unstarted(format!("{CALLER_SILENT}; nothing was done"))),
                }
                continue;
            }
            // The log's time stands still in an outage, so a stamp's end never moves later.
            let end = |(stamp, ms): &(Stamp, _)| Some(Instant::now() + stamp.time_left(head?, *ms));
            stamped_until = stamps.iter().filter_map(end).chain(stamped_until).min();
            let until = stamped_until.into_iter().chain(wanted_until).min();
            let deadline =
                moves_money.then(|| until.filter(|_| !only_follows).unwrap_or_else(Instant::now));
            // Until a host has all of the stopped log, it may take a revoked token for a valid one.
            if call == Call::Local && status.offline != Some(Offline::Stopped) {
                return Err(Status::failed_precondition(
                    "this host has not loaded a stopped cluster's log",
                ));
            }
            let is_serving = self.instance.is_serving(&status);
            if is_serving && self.lacks_room_for(call, parts.uri.path()) {
                obstacle = "the store has no room for changes; raise `store.quota_mb`".into();
            } else if matches!(call, Call::Status | Call::Local) || is_serving {
                if call == Call::Set && turn.is_none() {
                    continue;
                }
                // This host may have gone by its files, or by an older log, when the call came.
                let admitted = self.tokens.admit(parts.uri.path(), &parts.headers);
                let allowed = rules::admit(call, parts.uri.path(), &self.instance.member.choices());
                let admitted = admitted.and_then(|admitted| allowed.map(|()| admitted));
                let (_, holder) = match crashes::check(parts.uri.path()).and(admitted) {
                    Err(refusal) if may_have_acted => return Err(in_doubt(refusal.message())),
                    admitted => admitted?,
                };
                let action = if call.is_read() {
                    None
                } else {
                    self.record(holder.name.clone(), parts.uri.path(), &body)
                };
                let mut copy = copy();
                copy.extensions_mut().insert(holder.clone());
                if call == Call::Duplex {
                    let (this, holder) = (self.clone(), holder.clone());
                    copy = copy
                        .map(|it| heard_while(it, move || this.tokens.lapse(&holder).is_none()));
                }
                // It goes with this future, if the caller hangs up.
                let waiting = Arc::new((self.clone(), holder));
                let deadline = deadline.map(watch::Sender::new);
                let consent = deadline.as_ref().map(|it| consent(&waiting, it.subscribe()));
                let deadline = deadline.filter(|_| spends_coins(call, parts.uri.path()));
                let response = tokio::select! {
                    response = self.answer_here(call, copy, consent.clone(), action, turn) => response?,
                    Some(never) = self.prolong(deadline, &parts) => match never {},
                };
                if consent.is_none_or(|consent| consent.refusal().is_none()) {
                    return check_repeat(response, may_have_acted, parts.uri.path());
                } else if caller.is_none() || !stamps.is_empty() || Instant::now() >= give_up {
                    return Err(turned_away(Consent::LAPSED, may_have_acted));
                }
                continue;
            }
            drop(turn);
            if let Some(head) = head.filter(|_| passed_on.is_none())
                && let Some(host) = self.other_holder(head)
                && stray.is_none_or(|stray| stray.has_expired(head))
            {
                let mut copy = copy();
                copy.headers_mut().insert(PASSED_ON, Stamp::of(head).to_header());
                let began = Instant::now();
                if let Some(deadline) = deadline {
                    copy.headers_mut()
                        .insert(WANTED_MS, ((deadline - began).as_millis() as u64).into());
                }
                if only_follows {
                    copy.headers_mut().insert(ONLY_FOLLOWS, 1.into());
                }
                let answer = self.pass_on(call, access, head.epoch, host, copy).await;
                // The active waits before it refuses this one, and would do so each time.
                let is_refusal = parts.uri.path() == "/invoicesrpc.Invoices/SettleInvoice"
                    && answer.as_ref().is_err_and(|error| error.is::<Declined>());
                if call == Call::Repeatable && !is_refusal && began.elapsed() > CONNECT_WITHIN * 2 {
                    // That was a wait for an HTLC, and not for an active instance.
                    give_up = Instant::now() + PATIENCE;
                }
                match answer {
                    Ok(response) => {
                        return check_repeat(response, may_have_acted, parts.uri.path());
                    }
                    Err(error) if only_follows && error.to_string() == Consent::LAPSED => {
                        return Err(in_doubt(CALLER_SILENT));
                    }
                    Err(error) if call == Call::Duplex => {
                        return Err(Status::unavailable(format!("{host}: {error}; call again")));
                    }
                    Err(error) if !call.may_be_repeated() && !never_started(&error) => {
                        if call == Call::Set && !error.is::<Declined>() {
                            self.outlast(Stamp::of(head), give_up).await;
                        }
                        let status = Status::unavailable(format!("{host}: {error}; {LOOK_FIRST}"));
                        let is_over = self.epoch().is_some_and(|epoch| epoch > head.epoch);
                        return Err(if is_over { fenced(status) } else { status });
                    }
                    Err(error) => {
                        let is_stray =
                            matches!(call, Call::Set | Call::Repeatable) && !error.is::<Declined>();
                        stray = is_stray.then(|| Stamp::of(head));
                        may_have_acted |= !call.is_read() && !never_started(&error);
                        obstacle = format!("{host}: {error}");
                    }
                }
            }
            if passed_on.is_some() || Instant::now() >= give_up {
                let reason = status.offline.map_or(obstacle, |o| o.to_string());
                return Err(turned_away(reason, may_have_acted));
            }
            sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// Moves a call's deadline on for as long as its caller answers. An opening waits for its peers.
    async fn prolong(
        &self,
        deadline: Option<watch::Sender<Instant>>,
        parts: &Parts,
    ) -> Option<Infallible> {
        let (deadline, nearest) = (deadline?, parts.extensions.get::<Caller>()?.clone());
        let line = Line::new(nearest, &MetadataMap::from_headers(parts.headers.clone()));
        loop {
            sleep(ASK_CALLER_EVERY).await;
            let asked = Instant::now();
            if line.answers(&self.instance).await {
                deadline.send_modify(|it| *it = (asked + CALLER_WITHIN).max(*it));
            }
        }
    }

    /// Whatever is logged then takes a checkpoint's room, and stands ahead of any claim.
    fn lacks_room_for(&self, call: Call, path: &str) -> bool {
        let active = self.instance.attached.get();
        !call.is_read()
            && !URGENT.contains(&path)
            && active.is_some_and(|active| active.node.accounts().is_pressed_for_room())
    }

    /// Urgent calls wait for no room, so a flood of them must not take it.
    fn record(&self, token: String, path: &str, body: &[u8]) -> Option<Begun> {
        let node = &self.instance.attached.get()?.node;
        if !node.accounts().is_pressed_for_room() {
            self.urgent_bytes.store(0, Relaxed);
        } else if URGENT.contains(&path)
            && self.urgent_bytes.fetch_add(actions::most_bytes(body), Relaxed) > URGENT_RECORD_BYTES
        {
            actions::note_unrecorded(&token, path, body);
            return None;
        }
        Some(Begun::new(node.clone(), token, path, body))
    }

    /// Waits until a copy with this stamp would be refused, so that it cannot undo the caller's next change.
    async fn outlast(&self, stamp: Stamp, give_up: Instant) {
        let has_expired =
            || self.instance.member.status().head.is_some_and(|it| stamp.has_expired(&it));
        while !has_expired() && Instant::now() < give_up {
            sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// One clock alone may be slow, and would then take an expired macaroon for a valid one.
    async fn await_clock(&self, headers: &HeaderMap) -> Result<(), Status> {
        let came = Instant::now();
        while !self.instance.member.is_clock_seconded() && self.tokens.has_end(headers) {
            if came.elapsed() >= OTHER_CLOCK_WITHIN {
                return Err(unstarted(
                    "the macaroon's `time-before` cannot be checked here, since this host has heard \
                     no other machine's clock; call another host, or use a token",
                ));
            }
            sleep(LOOK_AGAIN_AFTER).await;
        }
        Ok(())
    }

    /// Waits for the log to show a token. It is an error if this host cannot tell whether it would.
    async fn await_token(&self, headers: &HeaderMap) -> Result<(), Status> {
        let came = Instant::now();
        while presented(headers).is_some() && self.tokens.access(headers).is_none() {
            let status = self.instance.member.status();
            let (patience, is_behind) = match status.role {
                Role::Loading => (PATIENCE, true),
                Role::Standby => (NEW_TOKEN_WITHIN, status.offline == Some(Offline::NoQuorum)),
                Role::Active | Role::Parked | Role::Ended => break,
            };
            if came.elapsed() >= patience && is_behind {
                let why = status
                    .offline
                    .map_or("this host is loading the log".into(), |it| it.to_string());
                return Err(unstarted(format!(
                    "the token or macaroon cannot be checked here: {why}"
                )));
            } else if came.elapsed() >= patience {
                break;
            }
            sleep(LOOK_AGAIN_AFTER).await;
        }
        Ok(())
    }

    async fn answer_here(
        &self,
        call: Call,
        request: Request<tonic::body::Body>,
        consent: Option<Consent>,
        action: Option<Begun>,
        turn: Option<OwnedMutexGuard<()>>,
    ) -> Result<Response, Status> {
        let path = request.uri().path().to_owned();
        let routed = crashes::blamed(&path, self.local.clone().oneshot(request));
        let answer = async move {
            let Ok(response) = Consent::cover(consent, routed).await;
            if let Some(action) = action {
                action.end(Status::from_header_map(response.headers())).await;
            }
            response
        };
        let mut response = if turn.is_some() {
            // The turn lasts until the change is made, even if the caller hangs up.
            let in_turn = async move { (answer.await, turn).0 };
            tokio::spawn(in_turn).await.map_err(|error| Status::internal(error.to_string()))?
        } else if call == Call::Repeatable {
            // An HTLC may be pending for days.
            let cut_off = async {
                loop {
                    sleep(LOOK_AGAIN_AFTER).await;
                    if let Some(status) = self.cut_off("call again") {
                        return status;
                    }
                }
            };
            tokio::select! {
                response = answer => response,
                status = cut_off => return Err(status),
            }
        } else {
            answer.await
        };
        shorten_message(response.headers_mut());
        let stamp = self.instance.member.status().head.map(|head| Stamp::for_command(&head));
        response
            .headers_mut()
            .extend(stamp.map(|it| (HeaderName::from_static(CALLERS_STAMP), it.to_header())));
        Ok(response.map(Body::new))
    }

    /// The other host that holds the lease, as far as this one knows.
    fn other_holder(&self, head: &Head) -> Option<HostId> {
        let host = head.host.parse().ok().filter(|_| head.released.is_none())?;
        (host != self.instance.config.host).then_some(host)
    }

    async fn pass_on(
        &self,
        call: Call,
        access: Access,
        epoch: Epoch,
        host: HostId,
        request: Request<tonic::body::Body>,
    ) -> anyhow::Result<Response> {
        let exchange = async {
            let (config, ca_pem) = (&self.instance.config, self.ca_pem.as_bytes());
            let link = self.hosts[host.index()].take(config, host, ca_pem, call, access)?;
            let response = Channel::clone(&link).oneshot(request).await?;
            if let Some(status) = Status::from_header_map(response.headers()) {
                anyhow::ensure!(status.code() != Code::Unavailable, Declined(status));
                return Ok(status.into_http());
            }
            if call.is_stream() {
                // The body keeps the link.
                return Ok(response.map(|it| Body::new(it.map_err(move |error| (error, &link).0))));
            }
            // Read to the end first, so that an active that dies halfway costs only a retry.
            let (parts, body) = response.into_parts();
            Ok(Response::from_parts(parts, Body::new(body.collect().await?)))
        };
        let superseded = async {
            while self.epoch() == Some(epoch) {
                sleep(LOOK_AGAIN_AFTER).await;
            }
            if !call.may_be_repeated() {
                sleep(LAST_ANSWER_WITHIN).await;
            }
        };
        tokio::select! {
            answer = exchange => answer,
            () = superseded => anyhow::bail!("it was superseded before it answered"),
        }
    }
}

/// Keeps `wanted_until` fresh while a call waits in line, so that it can start when its turn comes.
async fn keep_asking(
    caller: Option<&Caller>,
    wanted_until: &mut Option<Instant>,
) -> Option<Infallible> {
    loop {
        let seen = caller?.seen_within(CALLER_WITHIN).await;
        *wanted_until = seen.map(|seen| Instant::from(seen) + CALLER_WITHIN);
        sleep(ASK_CALLER_EVERY).await;
    }
}

/// It holds until the deadline, while the caller is `waiting` and its credential is valid.
fn consent(
    waiting: &Arc<(Arc<Dispatcher>, Holder)>,
    deadline: watch::Receiver<Instant>,
) -> Consent {
    let waiting = Arc::downgrade(waiting);
    Consent::new(move || {
        let (dispatcher, holder) = &*waiting.upgrade().ok_or(Lapse::Caller)?;
        if let Some(refusal) = dispatcher.tokens.lapse(holder) {
            return Err(Lapse::Credential(refusal.message().into()));
        }
        (Instant::now() < *deadline.borrow()).then_some(()).ok_or(Lapse::Caller)
    })
}

/// An error may quote a caller's or a peer's text. It travels as a header, and one that is too long
/// ends the connection, which other callers may share.
fn shorten_message(headers: &mut HeaderMap) {
    if headers.get(Status::GRPC_MESSAGE).is_some_and(|it| it.len() > MAX_MESSAGE_BYTES)
        && let Some(long) = Status::from_header_map(headers)
    {
        // In the header, a byte may take three.
        let text = long.message().as_bytes();
        let kept = text.len().min(MAX_MESSAGE_BYTES / 7);
        let [start, end] = [&text[..kept], &text[text.len() - kept..]].map(String::from_utf8_lossy);
        Status::new(long.code(), format!("{start}...{end}")).add_header(headers).ok();
    }
}

fn turned_away(reason: impl Into<String>, may_have_acted: bool) -> Status {
    if may_have_acted { Status::unavailable(reason) } else { unstarted(reason) }
}

fn in_doubt(reason: &str) -> Status {
    Status::unavailable(format!("{reason}; {LOOK_FIRST}"))
}

/// The invoice that a repeat finds in its way may be the one that its first copy made. A repeat that
/// is not let in says nothing of the first copy.
fn check_repeat(response: Response, may_have_acted: bool, path: &str) -> Result<Response, Status> {
    let is_in_doubt = may_have_acted
        && matches!(path, "/lnrpc.Lightning/AddInvoice" | "/invoicesrpc.Invoices/AddHoldInvoice");
    let is_at_the_door = |code| {
        matches!(code, Code::Unauthenticated | Code::PermissionDenied | Code::ResourceExhausted)
    };
    match Status::from_header_map(response.headers()) {
        Some(status) if is_in_doubt && status.code() == Code::AlreadyExists => {
            Err(in_doubt("the answer was lost"))
        }
        Some(status) if may_have_acted && is_at_the_door(status.code()) => {
            Err(in_doubt(status.message()))
        }
        _ => Ok(response),
    }
}

fn never_started(error: &anyhow::Error) -> bool {
    error.downcast_ref().is_some_and(|Declined(status)| is_unstarted(status))
        || error.downcast_ref().is_some_and(never_arrived)
}
