//! What LND's API said shortly before it stopped. That comes by other code than the export, and so
//! checks the fields that no signature covers.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bitcoin::OutPoint;
use prost::Message;

use crate::fields::{self, present};
use crate::frames::check_first_line;
use crate::proto::{self, Header, Party};
use crate::read::{MAX_KEPT_BYTES, add};

pub(crate) const FIRST_LINE: &[u8; 16] = b"picket census 1\n";
pub(crate) const TAKE_AGAIN: &str = "start LND, and take and stamp another census";

/// The census's file.
pub struct Census {
    /// Without its channels.
    rest: proto::Census,
    pub(crate) channels: BTreeMap<OutPoint, proto::CensusChannel>,
}

impl Census {
    /// Reads the file.
    pub fn read(path: &Path) -> Result<Census> {
        let read = || {
            let mut bytes = Vec::new();
            File::open(path)?.take(MAX_KEPT_BYTES as u64 + 1).read_to_end(&mut bytes)?;
            Census::parse(&bytes)
        };
        read().with_context(|| format!("cannot use {}", path.display()))
    }

    /// Reads the file's contents.
    pub fn parse(bytes: &[u8]) -> Result<Census> {
        check_first_line(bytes, FIRST_LINE, "a census")?;
        ensure!(bytes.len() <= MAX_KEPT_BYTES, "it is larger than 512 MiB");
        let mut rest =
            proto::Census::decode(&bytes[FIRST_LINE.len()..]).context("it is damaged")?;
        ensure!(rest.token.len() == 32, "it has no token");
        let mut channels = BTreeMap::new();
        for channel in std::mem::take(&mut rest.channels) {
            add(&mut channels, fields::funding_in(&channel.terms)?, channel)?;
        }
        Ok(Census { rest, channels })
    }

    /// What the exporter must find stamped in LND's database.
    pub fn token(&self) -> &[u8] {
        &self.rest.token
    }

    pub(crate) fn check_header(&self, header: &Header) -> Result<()> {
        let proto::Census { node_id, genesis_hash, token, .. } = &self.rest;
        let is_same_node = (node_id, genesis_hash) == (&header.node_id, &header.genesis_hash);
        ensure!(is_same_node, "it is of another node");
        ensure!(
            *token == header.token,
            "the exported database lacks its stamp, and so may be an old copy"
        );
        Ok(())
    }

    pub(crate) fn check_channel(&self, funding: OutPoint, state: &proto::Channel) -> Result<()> {
        let seen = self.channels.get(&funding);
        let seen = seen.with_context(|| format!("the census lacks it; {TAKE_AGAIN}"))?;
        ensure!(
            state.local_number >= seen.local_number,
            "the export has commitment {}, but the census saw {}, so the database is an old copy",
            state.local_number,
            seen.local_number
        );
        let (ours, theirs) = (present(&state.terms, "terms")?, present(&seen.terms, "terms")?);
        let local = [present(&ours.local, "local")?, present(&theirs.local, "local")?];
        let remote = [present(&ours.remote, "remote")?, present(&theirs.remote, "remote")?];
        let has_moved_on = state.local_number > seen.local_number;
        let agreements = [
            ("its peer", ours.peer == theirs.peer),
            ("its capacity", ours.capacity_sat == theirs.capacity_sat),
            ("its funder", ours.is_funder == theirs.is_funder),
            ("whether it is public", ours.public == theirs.public),
            ("its short id", state.scid == seen.scid),
            ("its balance", has_moved_on || state.balance_msat / 1000 == seen.balance_sat),
            ("our upfront script", local[0].upfront_script == local[1].upfront_script),
        ];
        let differing = agreements.into_iter().filter(|it| !it.1).map(|it| it.0.to_owned());
        let limits = differing_limits("our", local).chain(differing_limits("the peer's", remote));
        let differing = Vec::from_iter(differing.chain(limits));
        ensure!(differing.is_empty(), "the census differs on {}", differing.join(", "));
        Ok(())
    }
}

fn differing_limits(whose: &str, [one, other]: [&Party; 2]) -> impl Iterator<Item = String> {
    let agreements = [
        ("dust limit", one.dust_limit_sat == other.dust_limit_sat),
        ("reserve", one.reserve_sat == other.reserve_sat),
        ("delay", one.delay == other.delay),
        ("least HTLC", one.htlc_minimum_msat == other.htlc_minimum_msat),
        ("most HTLCs", one.max_accepted_htlcs == other.max_accepted_htlcs),
        ("most in flight", one.max_in_flight_msat == other.max_in_flight_msat),
    ];
    agreements.into_iter().filter(|it| !it.1).map(move |(name, _)| format!("{whose} {name}"))
}
