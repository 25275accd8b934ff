//! The `picket recover` command.

use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bitcoin::address::NetworkUnchecked;
use bitcoin::{Address, Amount, BlockHash, Network, Script};
use picket_chain::Rpc;
use picket_channel::{Height, Keys};
use picket_config::{Config, ConfigArg, HostId, Service};
use picket_log::{Gate, Held, Position};
use picket_onchain::Feerates;

use crate::sweeper::Sweeper;
use crate::{ChannelList, asker};

const POLL: Duration = Duration::from_millis(500);

/// Nothing is urgent: only we can spend these outputs.
const CONFIRM_WITHIN_BLOCKS: u16 = 12;

/// Get the money out after the store is lost, from the seed and the list of channels
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Ask every listed peer to force-close, and sweep our balances. This cannot be undone
    ///
    /// It runs until every channel is closed and swept, and can be stopped and run again. Pending
    /// payments are not claimed, and a peer that broadcasts a revoked state is not punished.
    CloseAll(CloseAll),
    /// Print the on-chain wallet's private descriptors, for bitcoind's `importdescriptors`
    Wallet,
}

#[derive(clap::Args)]
struct CloseAll {
    /// Copies of <data_dir>/node/channels.json. Give all that you have
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    channels: Vec<PathBuf>,
    /// The address that receives the money
    #[arg(long, value_name = "ADDRESS")]
    to: Address<NetworkUnchecked>,
    /// Where peers dial [default: this host's own address]
    #[arg(long, value_name = "IP:PORT")]
    listen: Option<SocketAddr>,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let config = args.config.load()?;
    let network = config.network.name().parse()?;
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
    let keys = Keys::from_seed(config.seed()?.expose());
    let mut list = ChannelList::default();
    for path in &args.channels {
        list.merge_file(path, &config.cluster.id)?;
    }
    ensure!(!list.channels.is_empty(), "the lists hold no channel");
    for (key, listed) in &list.channels {
        let ours = keys.channel(*key).basepoints() == listed.terms.local.keys;
        ensure!(
            ours,
            "the entry of {} is damaged: its keys are not the seed's",
            listed.terms.funding
        );
    }
    for host in HostId::ALL {
        let instance = config.address(host, Service::NodeMesh);
        ensure!(
            TcpStream::connect_timeout(&instance, Duration::from_secs(1)).is_err(),
            "the node still runs on {host}; stop `picket node` on every host first"
        );
    }

    // No state is left that could be stale, so there is no lease to hold.
    let (gate, _keeper) = Gate::detached();
    let sources: Vec<_> =
        config.chain.iter().map(|at| Rpc::gated(at.clone(), gate.clone())).collect();
    picket_chain::probe(&config.chain, network, &Default::default())?;
    let listen = args.listen.unwrap_or(config.listen(Service::Peers));
    asker::start(&list, &keys, network, listen, gate.clone())?;
    println!("Asking the peers of {} channels to close.", list.channels.len());

    let mut scan = Scan::new(&list, &keys, &to);
    let mut shown = None;
    let mut source = 0;
    loop {
        match scan.advance(&sources[source % sources.len()], network, &gate) {
            Ok(true) => break,
            Ok(false) => {}
            Err(error) => {
                tracing::warn!("{error:#}");
                source += 1;
            }
        }
        let progress = scan.sweeper.progress();
        if shown.replace(progress) != Some(progress) {
            println!(
                "{} channels open, {} sat to sweep, {} sat swept.",
                progress.open_channels,
                progress.unswept.to_sat(),
                progress.swept.to_sat()
            );
            if progress.open_channels <= 10 {
                for listed in scan.sweeper.open_channels().map(|key| &list.channels[&key]) {
                    println!("  waiting for {} to close {}", listed.peer, listed.terms.funding);
                }
            }
        }
        sleep(POLL);
    }
    let progress = scan.sweeper.progress();
    println!("Done: {} sat swept to the address, after fees.", progress.swept.to_sat());
    if progress.elsewhere > Amount::ZERO {
        println!(
            "Another {} sat had been swept before, to another address or to the node's wallet; \
             see `picket recover wallet`.",
            progress.elsewhere.to_sat()
        );
    }
    Ok(())
}

/// A sweeper, and the last block that it was shown.
struct Scan<'a> {
    list: &'a ChannelList,
    keys: &'a Keys,
    to: &'a Script,
    sweeper: Sweeper<'a>,
    last: Option<(Height, BlockHash)>,
    swept_at: Option<BlockHash>,
}

impl<'a> Scan<'a> {
    fn new(list: &'a ChannelList, keys: &'a Keys, to: &'a Script) -> Self {
        Scan { list, keys, to, sweeper: Sweeper::new(list, keys, to), last: None, swept_at: None }
    }

    /// Reads up to the tip and broadcasts what can be swept there. True once nothing is left.
    fn advance(&mut self, rpc: &Rpc, network: Network, gate: &Gate) -> Result<bool> {
        let tip = Height(rpc.chain_info(network)?.blocks);
        let next = self.last.map_or(self.sweeper.first_height().0, |(height, _)| height.0 + 1);
        for height in (next..=tip.0).map(Height) {
            let block = rpc.blocks(height.0..=height.0)?.remove(0);
            let hash = block.block_hash();
            if self.last.is_some_and(|(_, last)| last != block.header.prev_blockhash) {
                tracing::warn!("the chain has reorganised; reading it again");
                *self = Scan::new(self.list, self.keys, self.to);
                return Ok(false);
            }
            self.sweeper.connect(height, &block);
            self.last = Some((height, hash));
        }
        let Some((tip, hash)) = self.last.filter(|(_, hash)| self.swept_at != Some(*hash)) else {
            return Ok(false);
        };
        let floor = rpc.relay_floor()?.max(Feerates::LEAST);
        let rate = rpc.estimates(&[CONFIRM_WITHIN_BLOCKS])?[0].unwrap_or(floor).max(floor);
        for sweep in self.sweeper.sweeps(tip, rate) {
            let released = gate.release(Held::new(Position::default(), vec![sweep]));
            // A refusal is routine while an earlier sweep of the same outputs is in the mempool.
            if let Err(error) = rpc.broadcast(&released.expect("a detached gate is open")) {
                tracing::info!("a sweep was refused, and will be tried again: {error:#}");
            }
        }
        self.swept_at = Some(hash);
        Ok(self.sweeper.is_done(tip, rate))
    }
}
