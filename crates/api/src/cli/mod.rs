//! The operator's commands. Each is a client of the API, and works against any host.

mod books;
mod channels;
mod cluster;
mod entry;
mod forwards;
mod funding;
mod limits;
mod macaroons;
mod money;
mod moving;
mod outlook;
mod output;
mod paying;
mod payments;
mod receipt;
mod session;
mod shared;
mod spending;
mod splicing;
mod stopping;
mod towers;

use std::io::{self, Write};

use anyhow::{Result, anyhow};
use picket_config::{ConfigArg, HostId};

pub use self::outlook::has_no_fit_standby;
use self::output::{Format, Printer};
use self::session::Session;
pub use self::towers::TowerCommand;
use crate::access::Access;

/// The commands, to be flattened into the program's own.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each host's role, epoch, lag and quorum, and why it is unhealthy
    Status(Common),
    /// Show the takeovers and losses of quorum, with cause and outage
    History(Common),
    /// Make the active instance hand over to a standby, and wait until it has
    Handover(With<cluster::Handover>),
    /// In a routed network: show where peers' packets enter, move that, or test the network
    Entry(With<entry::Entry>),
    /// `picket upgrade finish`
    #[command(skip)]
    FinishUpgrade(Common),
    /// The subcommands of `picket tower`
    #[command(skip)]
    Tower(TowerCommand),
    /// Stop the node, so that all hosts can be shut down with no channel in doubt afterwards
    ///
    /// It then forwards nothing and does not watch the chain, across restarts too, until `picket start`.
    Stop(With<stopping::Stop>),
    /// Start the node after `picket stop`, once the services run on every host
    Start(With<stopping::Start>),
    /// Show the node's id, and the addresses at which peers reach it
    Id(Common),
    /// List peers
    Peers(Common),
    /// Connect to a node. One with no channel stays connected until the next takeover
    Connect(With<channels::Connect>),
    /// Hang up on a node. One with a channel is dialled again
    Disconnect(With<channels::Disconnect>),
    /// List channels
    Channels(With<channels::List>),
    /// Open channels from the wallet, or by PSBT
    Open(With<channels::Open>),
    /// Fund the channels of `open --psbt` with what an outside wallet has signed
    Fund(With<funding::Fund>),
    /// Add funds to a channel or take some out, while it goes on forwarding
    Splice(With<splicing::Splice>),
    /// Close a channel
    Close(With<channels::Close>),
    /// Declare that a channel in doubt has its latest state, so that it may be force-closed. If
    /// the state is old after all, that close loses every coin in the channel
    Vouch(With<channels::Vouch>),
    /// Show what channels charge and carry, or change it
    Fees(With<money::Fees>),
    /// Show or change the limits on the forwards that a peer sends, or stop them
    Limits(With<limits::Limits>),
    /// Go on without the interceptor or the channel acceptor, until one connects again
    ///
    /// A tool that has connected is required from then on. This also ends its stream, if it has one.
    Release(With<limits::Release>),
    /// Show balances, get an address, withdraw, or raise a fee
    Wallet(With<money::Wallet>),
    /// List settled forwards
    Forwards(With<forwards::Forwards>),
    /// Pay an invoice
    Pay(With<paying::Pay>),
    /// Move balance from one channel to another, by paying ourselves round a loop
    Rebalance(With<paying::Rebalance>),
    /// Show the size of the network's graph, and whether it is up to date
    Graph(Common),
    /// Make an invoice
    Invoice(With<payments::NewInvoice>),
    /// Collect the payment that is held for a hold invoice
    SettleInvoice(With<payments::Settle>),
    /// Withdraw an invoice, and give back any payment that is held for it
    CancelInvoice(With<payments::Cancel>),
    /// List invoices
    Invoices(With<payments::List>),
    /// List the node's own payments, and how they ended
    Payments(With<payments::List>),
    /// End a payment whose outcome the node cannot know, once its payee has told you
    EndPayment(With<payments::End>),
    /// List failed forwards, or add them up by channel and reason
    Failures(With<books::Failures>),
    /// Count what the node owns, and check the books against it
    Balance(Common),
    /// Print the books: every change to the node's balance
    Export(With<books::Export>),
    /// List the wallet's transactions, with their fees
    Transactions(With<books::Span>),
    /// List the wallet's coins
    Coins(Common),
    /// List what operators and their tools have done
    Actions(With<books::Actions>),
    /// Add to the books a deposit that 0.5.0 took for a sweep
    BookDeposit(With<books::BookDeposit>),
    /// Go on without the history that all three hosts have lost. This cannot be undone
    ///
    /// Reports then leave out what was in it, and one line makes the books add up. If the record of paid
    /// hashes is lost too, the node pays only later invoices from then on, and its own.
    WriteOffHistory(With<books::WriteOff>),
    /// Move an LND node in, with its id and its channels
    Import(With<moving::Import>),
    /// Show or change the settings that all hosts share. picket.toml gives only their first values
    Settings(With<shared::Settings>),
    /// Show or change the spending policy, which bounds what a stolen token can take
    Spending(With<spending::Spending>),
    /// List, replace or revoke the API's tokens. Editing a token file does none of that. Needs the seed
    Token(With<shared::Tokens>),
    /// List, bake or revoke macaroons, for `lncli` and other tools
    Macaroon(With<macaroons::Macaroons>),
}

/// The flags of every command.
#[derive(clap::Args)]
pub struct Common {
    #[command(flatten)]
    config: ConfigArg,
    /// Ask this host (1, 2 or 3) rather than the first that answers
    #[arg(long, global = true)]
    host: Option<HostId>,
    #[command(flatten)]
    format: Format,
}

/// A command's own flags with the common ones.
#[derive(clap::Args)]
pub struct With<T: clap::Args> {
    #[command(flatten)]
    own: T,
    #[command(flatten)]
    common: Common,
}

/// Runs a command, printing to standard output.
pub fn run(command: Command) -> Result<()> {
    match run_to(command, &mut io::BufWriter::with_capacity(1 << 16, io::stdout().lock())) {
        // The reader, such as `head`, has all that it wants.
        Err(error)
            if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) =>
        {
            Ok(())
        }
        outcome => outcome,
    }
}

/// What waiting for a quorum risks, as far as the hosts last knew.
pub fn weigh_waiting(config: picket_config::Config) -> Result<String> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime
        .block_on(async { cluster::weigh(Session::open(config, None, Access::Read).await?).await })
}

/// Runs a command, printing to `out`.
pub fn run_to(command: Command, out: &mut dyn Write) -> Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let outcome = runtime.block_on(execute(command, out));
    out.flush()?;
    outcome.map_err(|error| match error.downcast::<tonic::Status>() {
        // Only an error made on this side has a source.
        Ok(status) if std::error::Error::source(&status).is_some() => {
            anyhow!(
                "the host stopped answering ({}); a change may have taken effect",
                status.message()
            )
        }
        Ok(status) => anyhow!(output::printable(status.message())),
        Err(other) => other,
    })
}

async fn execute(command: Command, out: &mut dyn Write) -> Result<()> {
    let (common, access) = match &command {
        Command::Status(common)
        | Command::History(common)
        | Command::Id(common)
        | Command::Peers(common) => (common, Access::Read),
        Command::Channels(With { common, .. }) | Command::Forwards(With { common, .. }) => {
            (common, Access::Read)
        }
        Command::Balance(common)
        | Command::Coins(common)
        | Command::Failures(With { common, .. })
        | Command::Export(With { common, .. })
        | Command::Transactions(With { common, .. })
        | Command::Actions(With { common, .. }) => (common, Access::Read),
        Command::Handover(With { common, .. })
        | Command::FinishUpgrade(common)
        | Command::Stop(With { common, .. })
        | Command::Start(With { common, .. })
        | Command::Connect(With { common, .. })
        | Command::Disconnect(With { common, .. })
        | Command::Open(With { common, .. })
        | Command::Fund(With { common, .. })
        | Command::Splice(With { common, .. })
        | Command::Vouch(With { common, .. })
        | Command::Release(With { common, .. })
        | Command::BookDeposit(With { common, .. })
        | Command::WriteOffHistory(With { common, .. })
        | Command::Close(With { common, .. }) => (common, Access::Admin),
        Command::Graph(common) => (common, Access::Read),
        Command::Pay(With { common, .. })
        | Command::Rebalance(With { common, .. })
        | Command::SettleInvoice(With { common, .. })
        | Command::CancelInvoice(With { common, .. })
        | Command::EndPayment(With { common, .. })
        | Command::Invoice(With { common, .. }) => (common, Access::Admin),
        Command::Invoices(With { common, .. }) | Command::Payments(With { common, .. }) => {
            (common, Access::Read)
        }
        Command::Tower(command) => command.needs(),
        Command::Entry(With { common, own }) => (common, own.access()),
        Command::Import(With { common, own }) => (common, own.access()),
        Command::Fees(With { common, own }) => (common, own.access()),
        Command::Limits(With { common, own }) => (common, own.access()),
        Command::Wallet(With { common, own }) => (common, own.access()),
        Command::Settings(With { common, own }) => (common, own.access()),
        Command::Spending(With { common, own }) => (common, own.access()),
        Command::Macaroon(With { common, own }) => (common, own.access()),
        Command::Token(With { common, .. }) => (common, Access::Keyholder),
    };
    let printer = Printer::new(common.format, out);
    let session = Session::open(common.config.load()?, common.host, access).await?;
    match command {
        Command::Status(_) => cluster::status(session, printer).await,
        Command::History(_) => cluster::history(session, printer).await,
        Command::Handover(with) => with.own.run(session, printer).await,
        Command::Tower(command) => command.run(session, printer).await,
        Command::Entry(with) => with.own.run(session, printer).await,
        Command::FinishUpgrade(_) => cluster::finish_upgrade(session, printer).await,
        Command::Stop(with) => with.own.run(session, printer).await,
        Command::Start(with) => with.own.run(session, printer).await,
        Command::Id(_) => channels::id(session, printer).await,
        Command::Peers(_) => channels::peers(session, printer).await,
        Command::Channels(with) => with.own.run(session, printer).await,
        Command::Connect(with) => with.own.run(session, printer).await,
        Command::Disconnect(with) => with.own.run(session, printer).await,
        Command::Open(with) => with.own.run(session, printer).await,
        Command::Fund(with) => with.own.run(session, printer).await,
        Command::Splice(with) => with.own.run(session, printer).await,
        Command::Close(with) => with.own.run(session, printer).await,
        Command::Vouch(with) => with.own.run(session, printer).await,
        Command::Fees(with) => with.own.run(session, printer).await,
        Command::Limits(with) => with.own.run(session, printer).await,
        Command::Release(with) => with.own.run(session).await,
        Command::Wallet(with) => with.own.run(session, printer).await,
        Command::Forwards(with) => with.own.run(session, printer).await,
        Command::Pay(with) => with.own.run(session, printer).await,
        Command::Rebalance(with) => with.own.run(session, printer).await,
        Command::Graph(_) => paying::graph(session, printer).await,
        Command::Invoice(with) => with.own.run(session, printer).await,
        Command::SettleInvoice(with) => with.own.run(session, printer).await,
        Command::CancelInvoice(with) => with.own.run(session, printer).await,
        Command::Invoices(with) => with.own.invoices(session, printer).await,
        Command::Payments(with) => with.own.payments(session, printer).await,
        Command::EndPayment(with) => with.own.run(session, printer).await,
        Command::Failures(with) => with.own.run(session, printer).await,
        Command::Balance(_) => books::balance(session, printer).await,
        Command::Export(with) => with.own.run(session, printer).await,
        Command::Transactions(with) => books::transactions(with.own, session, printer).await,
        Command::BookDeposit(with) => with.own.run(session, printer).await,
        Command::WriteOffHistory(_) => books::write_off(session, printer).await,
        Command::Coins(_) => books::coins(session, printer).await,
        Command::Actions(with) => with.own.run(session, printer).await,
        Command::Import(with) => with.own.run(session, printer).await,
        Command::Settings(with) => with.own.run(session, printer).await,
        Command::Spending(with) => with.own.run(session, printer).await,
        Command::Macaroon(with) => with.own.run(session, printer).await,
        Command::Token(with) => with.own.run(session, printer).await,
    }
}
