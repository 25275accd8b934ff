//! The `picket recover` command.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bitcoin::address::NetworkUnchecked;
use bitcoin::{Address, Amount, Network};
use picket_channel::{ChannelKey, Height};
use picket_config::{Config, ConfigArg, KeyArg};
use picket_log::Gate;
use picket_onchain::deadlines::FINAL;

use crate::case::Why;
use crate::claimer::Claims;
use crate::old_data::OldData;
use crate::purse::{self, Purse};
use crate::scan::{Scan, Standing};
use crate::sweeper::Sweeper;
use crate::{ChannelList, Damaged, asker, guard};

const POLL: Duration = Duration::from_millis(500);

/// The most channels that are named at once.
const NAMED: usize = 10;

/// Get the money out after the store is lost, from the seed and the list of channels
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    #[command(flatten)]
    key: KeyArg,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Ask every listed peer to force-close, and sweep our balances. This cannot be undone
    ///
    /// It runs until every channel is closed and swept, and can be stopped and run again. Without
    /// --old-data, pending payments are not claimed, and a revoked commitment is not punished.
    CloseAll(CloseAll),
    /// Print the on-chain wallet's private descriptors, for bitcoind's `importdescriptors`
    Wallet,
}

#[derive(clap::Args)]
struct CloseAll {
    /// Copies of <data_dir>/node/channels.json. Give all that you have
    #[arg(long, value_name = "FILE", required_unless_present = "old_data", num_args = 1..)]
    channels: Vec<PathBuf>,
    /// Copies of any machine's <data_dir>, of any age. They are only read, for penalties and for claims on
    /// pending payments
    #[arg(long, value_name = "FOLDER", num_args = 1..)]
    old_data: Vec<PathBuf>,
    /// The address that receives the money
    #[arg(long, value_name = "ADDRESS")]
    to: Address<NetworkUnchecked>,
    /// Where peers dial [default: this host's own address, or every address on another machine]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
    /// Declare that the node does not run on the hosts that give no answer
    #[arg(long)]
    silent_hosts_are_off: bool,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let config = args.config.load()?;
    args.key.unseal(&config)?;
    let network = config.network.bitcoin();
    match args.command {
        Command::CloseAll(args) => close_all(&config, network, args),
        Command::Wallet => {
            println!("{}", picket_chain::descriptors(config.seed()?.expose(), network).join("\n"));
            Ok(())
        }
    }
}

fn close_all(config: &Config, network: Network, args: CloseAll) -> Result<()> {
    let to = args.to.require_network(network).context("--to")?.script_pubkey();
    let keys = config.keys()?;
    ensure!(
        !config.cluster.moving_in || keys.imported_digest().is_some(),
        "the node's id and its imported channels need {}; if every copy of that is lost, remove \
         `cluster.moving_in` to sweep the later channels once their peers have closed them",
        config.files.imported_keys.display()
    );
    let old = Arc::new(OldData::read(config, &args.old_data)?);
    print!("{}", old.describe());
    let lists = Vec::from_iter(args.channels.into_iter().chain(old.lists()));
    let (mut list, mut damaged) = ChannelList::from_copies(&lists, &config.cluster.id, &keys)?;
    old.complete(&mut list);
    damaged.extend(old.unusable().map(Damaged::whole));
    damaged.iter().for_each(|entry| eprintln!("Warning: {}", entry.text));
    ensure!(!list.channels.is_empty(), "the lists hold no channel");
    guard::ensure_stopped(config, args.silent_hosts_are_off)?;
    guard::ensure_unanswered(
        config,
        &picket_transport::noise::KeyPair::new(keys.node_secret()).public(),
    )?;

    // No state is left that could be stale, so there is no lease to hold.
    let (gate, _keeper) = Gate::detached();
    let purse = Purse::of(config.seed()?.expose(), network, old.deposit_addresses());
    let wallet = Address::from_script(&purse.script, network)?;
    let mut sources = config.chain.clone();
    picket_chain::drop_twins(&mut sources);
    let mut scan = Scan::new((&list, &old, &keys, &to), purse, &sources, network, gate.clone())?;
    scan.try_calls().iter().for_each(|fault| eprintln!("Warning: a chain source fails: {fault}"));
    let (listen, proxy) = (asker::address(args.listen, config)?, config.node.tor_proxy);
    let asker = asker::start(&list, &keys, network, (listen, proxy), gate)?;
    println!(
        "Reading the chain for {} channels, to ask their peers to close.",
        list.channels.len()
    );

    let range = purse::range(old.deposit_addresses());
    println!("Give the wallet's import a `range` of at least {range}.");

    let (mut shown, mut asked) = (String::new(), Asked::default());
    loop {
        if let Some(standing) = scan.advance()? {
            asked.note(asker.asked.try_iter(), standing.tip);
            if standing.is_done && asked.awaited(scan.sweeper(), standing.tip).next().is_none() {
                let unsure = scan.sweeper().unsure_channels().count();
                let mismatched = scan.sweeper().mismatched_channels().count();
                let is_whole = damaged.is_empty() && mismatched == 0 && standing.behind.is_none();
                print!("{}", last_words(&list, scan.sweeper(), &standing.claims, is_whole));
                ensure!(
                    damaged.is_empty(),
                    "{} entries or copies are damaged, so money may have been missed; run this \
                     again with a copy that has them",
                    damaged.len()
                );
                ensure!(
                    mismatched == 0,
                    "{mismatched} entries do not match the chain; run this again with a sound \
                     copy, or once their peers have force-closed"
                );
                ensure!(
                    unsure == 0,
                    "{unsure} channels may still be open, although their peers were asked to \
                     close; unless you know who owns the outputs above, run this again later"
                );
                return standing.behind.map_or(Ok(()), Err);
            }
            let sweeper = scan.sweeper_of(&standing);
            let text = progress(&list, sweeper, &standing, &asked, &wallet, proxy.is_some());
            if text != shown {
                print!("{text}");
                shown = text;
            }
            asker.wanted.send(standing.closable).expect("it serves until the process ends");
        }
        sleep(POLL);
    }
}

/// The tip by which each channel's peer had first been asked to close it.
#[derive(Default)]
pub(crate) struct Asked(HashMap<ChannelKey, Height>);

impl Asked {
    pub(crate) fn note(&mut self, channels: impl IntoIterator<Item = ChannelKey>, tip: Height) {
        channels.into_iter().for_each(|key| _ = self.0.entry(key).or_insert(tip));
    }

    /// The channels that may have been spliced, and whose peers have not had time to close them.
    pub(crate) fn awaited(
        &self,
        sweeper: &Sweeper,
        tip: Height,
    ) -> impl Iterator<Item = ChannelKey> {
        let has_had_time = move |key: &_| self.0.get(key).is_some_and(|at| at.plus(FINAL) <= tip);
        sweeper.unsure_channels().filter(move |key| !has_had_time(key))
    }
}

fn progress(
    list: &ChannelList,
    sweeper: &Sweeper,
    standing: &Standing,
    asked: &Asked,
    wallet: &Address,
    has_proxy: bool,
) -> String {
    let progress = sweeper.progress();
    let mut text = format!(
        "{} channels open, {} sat to sweep, {} sat swept.\n",
        progress.open_channels,
        progress.unswept.to_sat(),
        progress.swept.to_sat()
    );
    if let Some(url) = &standing.alone {
        text += &format!(
            "  unconfirmed: too few chain sources agree with {url}, so this cannot end; mend the \
             others, or remove their `[[chain]]` tables and run this again\n"
        );
    }
    if standing.awaiting_lower_fees > Amount::ZERO {
        let sat = standing.awaiting_lower_fees.to_sat();
        text += &format!("  {sat} sat wait for lower fees: a sweep would take over half\n");
    }
    let Claims { claimed, unclaimed, unfunded, .. } = standing.claims;
    if claimed + unclaimed > Amount::ZERO {
        let (unclaimed, claimed) = (unclaimed.to_sat(), claimed.to_sat());
        text +=
            &format!("  penalties and HTLCs: {unclaimed} sat to claim, {claimed} sat claimed\n");
    }
    if unfunded > Amount::ZERO {
        text += &format!(
            "  the wallet cannot pay the fees for {} sat in HTLCs; send a coin to {wallet} now, and \
             get the rest back with `picket recover wallet`\n",
            unfunded.to_sat()
        );
    }
    for ((key, why), (value, until)) in &standing.claims.awaited {
        let (funding, sat) = (list.channels[key].funding.outpoint, value.to_sat());
        let event =
            if *why == Why::NoPreimage { "a preimage shows" } else { "the cheat moves them" };
        text += &format!(
            "  watching {sat} sat in HTLCs of {funding} until block {until}, in case {event}\n"
        );
    }
    text += &given_up(list, &standing.claims);
    let ends = |key| list.peers(key).into_iter().map(move |peer| (key, peer));
    let unsure = Vec::from_iter(asked.awaited(sweeper, standing.tip));
    if !unsure.is_empty() {
        let count = unsure.len();
        text += &format!("  {count} more have closed by agreement, or may have been spliced\n");
    }
    for (key, peer) in sweeper.open_channels().chain(unsure.iter().copied()).flat_map(ends) {
        let mut addresses = list.addresses.get(&peer).into_iter().flatten();
        let funding = list.channels[&key].funding.outpoint;
        if !addresses.any(|it| has_proxy || it.is_name() || it.ip().is_some()) {
            text += &format!(
                "  {peer} must dial in to close {funding}: it has no address, or only an onion \
                 address and `node.tor_proxy` is not set\n"
            );
        } else if progress.open_channels + unsure.len() <= NAMED {
            text += &format!("  waiting for {peer} to close {funding}\n");
        }
    }
    for key in standing.confirming.iter().take(NAMED) {
        text += &format!("  waiting for {} to confirm\n", list.channels[key].funding.outpoint);
    }
    text
}

fn given_up(list: &ChannelList, claims: &Claims) -> String {
    let mut text = String::new();
    for ((key, why), value) in &claims.given_up {
        let (listed, sat) = (&list.channels[key], value.to_sat());
        let what = match why {
            Why::InNoCopy => "HTLCs that the old data cannot claim",
            Why::InNoCopyWithBalance => {
                "outputs that the old data cannot claim, of which one may be the peer's balance"
            }
            Why::NoPreimage => "HTLCs offered to us whose preimages did not show in time",
            Why::TakenBack => {
                "HTLCs offered to us whose preimages are known, but which the peer took back before \
                 a claim confirmed"
            }
            Why::TooSmall => "outputs too small to pay for their claim",
            Why::TooLate => "a revoked commitment, whose delay passed before the penalty",
        };
        let (funding, peer) = (listed.funding.outpoint, listed.peer);
        text += &format!("{funding} with {peer} closed with {what}: {sat} sat given up.\n");
    }
    text
}

pub(crate) fn last_words(
    list: &ChannelList,
    sweeper: &Sweeper,
    claims: &Claims,
    is_whole: bool,
) -> String {
    let is_whole = is_whole && sweeper.unsure_channels().next().is_none();
    let (progress, verdict) = (sweeper.progress(), if is_whole { "Done" } else { "So far" });
    let mut text =
        format!("{verdict}: {} sat swept to the address, after fees.\n", progress.swept.to_sat());
    if claims.claimed > Amount::ZERO {
        let sat = claims.claimed.to_sat();
        text += &format!("Penalties and HTLCs brought it another {sat} sat.\n");
    }
    text += &given_up(list, claims);
    if progress.elsewhere > Amount::ZERO {
        text += &format!(
            "Another {} sat had been swept before, to another address or to the node's wallet; \
             see `picket recover wallet`.\n",
            progress.elsewhere.to_sat()
        );
    }
    if progress.forfeited > Amount::ZERO {
        let sat = progress.forfeited.to_sat();
        text += &format!("Peers took {sat} sat as penalties for revoked commitments of ours.\n");
    }
    if progress.unswept > Amount::ZERO {
        let sat = progress.unswept.to_sat();
        text += &format!("{sat} sat are left in outputs too small to pay for their sweep.\n");
    }
    for listed in sweeper.mismatched_channels().map(|key| &list.channels[&key]) {
        text += &format!(
            "{} with {} is unspent, but is not the output that its entry describes. Either the \
             entry is damaged, or that peer never funded the channel.\n",
            listed.funding.outpoint, listed.peer
        );
    }
    for key in sweeper.unsure_channels() {
        let outputs = sweeper.unsure_outputs(key);
        let outputs = outputs.map(|it| format!("{} ({} sat)", it.outpoint, it.value.to_sat()));
        text += &format!(
            "{} with {} has closed by agreement, or may have been spliced to {}.\n",
            list.channels[&key].funding.outpoint,
            list.channels[&key].peer,
            Vec::from_iter(outputs).join(" or ")
        );
    }
    let mut unmined = Vec::from_iter(sweeper.unmined_channels().map(|key| &list.channels[&key]));
    if !unmined.is_empty() {
        text += &format!(
            "{} listed channels were never funded. If one yet is, run this again. The newest:\n",
            unmined.len()
        );
        unmined.sort_by_key(|listed| listed.since);
        for listed in unmined.iter().rev().take(NAMED) {
            text += &format!("  {} with {}\n", listed.funding.outpoint, listed.peer);
        }
    }
    text
}
