//! Tells [`Admission`] what it needs to know, and has its lines tried when they may move.

use bitcoin::{Amount, FeeRate};
use picket_channel::{Channel, ChannelKey, Route, Source};
use picket_onchain::exposure::Cover;
use picket_onchain::reserve;

use super::Shard;
use crate::admission::{Admission, Context};
use crate::mail::Letter;
use crate::{Interceptor, Item, Limit, Losses, Ruling, Tool, Tools};

impl Shard {
    /// How many forwards wait for their outgoing channel.
    pub fn waiting_forwards(&self) -> usize {
        self.admission.wanted().map(|key| self.admission.waiting(key)).sum()
    }

    /// How many forwards have lately failed because the wallet could not have enforced them.
    pub fn unfunded_forwards(&self) -> usize {
        self.admission.unfunded(self.now.online)
    }

    /// What the wallet needs to enforce this shard's HTLCs at `rate`.
    pub fn htlc_fees(&self, rate: FeeRate) -> Amount {
        let channels = self.deadlines.busy.iter().filter_map(|key| self.channel(*key));
        channels.map(|it| reserve::for_channel(it, self.admission.claimed(it.key()), rate)).sum()
    }

    /// What each limit has held up since the takeover.
    pub fn delays(&self) -> impl Iterator<Item = (Limit, crate::Delays)> {
        self.admission.delays.iter().map(|(limit, it)| (*limit, *it))
    }

    /// What each limit has refused since the takeover, and whether it has done so lately.
    pub fn losses(&self) -> impl Iterator<Item = (Limit, Losses, bool)> {
        self.admission
            .losses
            .iter()
            .map(|(limit, it)| (*limit, *it, it.are_recent(self.now.online)))
    }

    /// Has every forward wait for the ruling of a tool, or says that the tool has left. They then
    /// wait for the next.
    pub fn set_interceptor(&mut self, tool: Option<Interceptor>) {
        self.admission.set_interceptor(tool);
    }

    /// The tools that it requires, and that a successor must require too.
    pub fn tools(&self) -> Tools {
        let interceptor = self.admission.requires_interceptor();
        Tools { interceptor, acceptor: self.requires_acceptor(), ..Tools::default() }
    }

    /// Whether it requires `tool`, and that is not there.
    pub fn misses(&self, tool: Tool) -> bool {
        match tool {
            Tool::Interceptor => self.admission.misses_interceptor(),
            Tool::Acceptor => self.misses_acceptor(),
        }
    }

    /// Goes on without a tool that has left, until one comes again.
    pub fn release(&mut self, tool: Tool) {
        match tool {
            Tool::Interceptor => self.admission.release_interceptor(),
            Tool::Acceptor => self.release_acceptor(),
        }
    }

    /// Takes the tool's ruling. One that is late, or has another's preimage, changes nothing.
    pub fn rule(&mut self, source: Source, ruling: Ruling) {
        let htlc = self.channel(source.channel).and_then(|it| it.incoming_htlc(source.htlc));
        let htlc = htlc.filter(|it| matches!(it.route(), Some(Route::Forward { .. })));
        if !matches!(&ruling, Ruling::Settle(it) if Some(it.hash()) != htlc.map(|it| it.hash)) {
            self.admission.rule(source, ruling, self.now.online);
        }
    }

    /// Logs the channel's new questions, for a successor to repeat. The tool gets them only once
    /// this turn has committed.
    pub(super) fn log_questions(&mut self, key: ChannelKey) {
        if let Some(link) = self.state.link(key) {
            let new = self.admission.asked(key).filter(|htlc| !link.asked.contains(htlc));
            Vec::from_iter(new).into_iter().for_each(|htlc| self.change(Item::Asked(key, htlc)));
        }
    }

    /// The pending forwards from the channel's peer, if the operator has limited those.
    pub(super) fn pending_of_limited_peer(&self, key: ChannelKey) -> Option<usize> {
        let peer = self.channel(key)?.peer();
        self.settings.peer_rules.of(peer).max_pending.and(self.admission.unrouted(key).next())?;
        let channels = self.channels_with(peer).into_iter().filter_map(|key| self.channel(key));
        Some(channels.map(|channel| self.admission.admitted(channel)).sum())
    }

    /// Asks for a verdict on HTLCs of one channel.
    pub(super) fn admit<T>(
        &mut self,
        key: ChannelKey,
        ask: impl FnOnce(&mut Admission, &Context) -> T,
    ) -> T {
        let link = self.state.link(key);
        let away_at = link.map(|link| self.away_at(link.channel.peer())).unwrap_or_default();
        let session =
            link.and_then(|it| self.peers.contacts.get(&it.channel.peer())?.session.as_ref());
        let context = Context {
            key,
            link,
            settings: &self.settings,
            chain: &self.chain,
            now: self.now,
            outage_at: self.scheduler.caught_up_at().map(|at| at.max(away_at)),
            is_stalled: link.is_some_and(|link| self.is_stalled(&link.channel)),
            is_unfunded: self.is_unfunded(key),
            features: session.map(|it| &it.features),
        };
        ask(&mut self.admission, &context)
    }

    /// Counts the HTLCs of the channels that have changed, and routes those that now have room.
    pub(super) fn weigh_channels(&mut self) {
        if self.admission.follow_chain(&self.chain) {
            self.retry_unrouted();
            self.scheduler.touch(self.admission.wanted());
        }
        let mut has_changes = false;
        while let Some(key) = self.admission.pop_changed() {
            has_changes = true;
            self.route_admitted(key);
        }
        if has_changes {
            self.hand_on_cover(false);
        }
    }

    /// Time passes, and other channels and the wallet change.
    pub(super) fn retry_unrouted(&mut self) {
        let awaited = self.peers.awaited.keys().flat_map(|peer| self.channels_with(*peer));
        self.directory.report_awaited(self.id, awaited.collect());
        self.admission.retry_incoming(&self.state, self.now.online);
        self.hand_on_cover(true);
    }

    /// What an HTLC of the channel waits for has come free.
    pub(super) fn retry(&mut self, key: ChannelKey) {
        self.admission.note_changed(key);
        self.scheduler.touch((self.admission.waiting(key) > 0).then_some(key));
    }

    fn hand_on_cover(&mut self, is_forced: bool) {
        let cover = Cover::new(&self.settings.limits, &self.chain);
        for key in self.admission.hand_on_cover(&cover, is_forced) {
            if let Some(shard) = self.directory.shard_of_channel(key) {
                self.post(shard, Letter::Retry(key));
            }
        }
    }

    /// Takes note of the peer's latest commitment, in the record that logs our signature on it.
    pub(super) fn note_burn(&mut self, key: ChannelKey) {
        if let Some(burn) = self.state.links[&key].higher_burn() {
            self.change(Item::Burn(key, burn));
        }
    }

    pub(super) fn measure_state(&mut self) {
        let busy = self.deadlines.busy.iter().filter_map(|key| self.channel(*key));
        let (channels, htlc_bytes) = (self.state.links.len(), busy.map(Channel::htlc_bytes).sum());
        self.admission.storage.measure(channels, htlc_bytes, self.settings.state_bytes);
    }
}
