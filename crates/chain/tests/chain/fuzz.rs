//! Random blocks, closes, calls and takeovers, while the sources' answers are damaged at random. No thread
//! may panic, and the service must catch up once they are sound. `PICKET_SEEDS` sets how many are run.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use bitcoin::{Amount, FeeRate, TxOut};
use parking_lot::Mutex;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::random::for_each_seed;
use crate::world::{PEER, US, World};

const ACTIONS: usize = 40;

/// `None` once the sources are sound again.
type Dice = Arc<Mutex<Option<ChaCha8Rng>>>;

/// Changes one leaf or list of `value`.
pub fn damage(value: &mut Value, rng: &mut ChaCha8Rng) {
    let (pick, goes_deeper) = (rng.random_range(0..usize::MAX), rng.random_bool(0.9));
    match value {
        Value::Object(fields) if goes_deeper && !fields.is_empty() => {
            let at = pick % fields.len();
            match fields.contains_key("result") {
                true => damage(&mut fields["result"], rng),
                false => damage(fields.values_mut().nth(at).unwrap(), rng),
            }
        }
        Value::Array(items) if !items.is_empty() => match (pick % items.len(), goes_deeper) {
            (at, true) => damage(&mut items[at], rng),
            (at, false) if rng.random() => drop(items.remove(at)),
            (at, false) => items.insert(0, items[at].clone()),
        },
        Value::Number(number) if goes_deeper => {
            let near = number.as_i64().unwrap_or(0).saturating_add(rng.random_range(-3..=3));
            let whole = [0, -1, near, 499_999_999, u32::MAX.into(), i64::MAX].map(Value::from);
            let others = [json!(u64::MAX), json!(1e-9), json!(21e6), json!(1e300)];
            *value = [&whole[..], &others].concat().choose(rng).unwrap().clone();
        }
        Value::String(text) if goes_deeper && !text.is_empty() => {
            let (at, width) = (pick % text.len(), 2 << rng.random_range(0..4));
            let end = text.len().min(at + width);
            match ["0", "f", ""].choose(rng).unwrap() {
                &"" => text.truncate(at),
                digit => text.replace_range(at..end, &digit.repeat(end - at)),
            }
        }
        Value::Bool(flag) => *flag ^= true,
        _ => *value = [json!(null), json!([]), json!(""), json!({})].choose(rng).unwrap().clone(),
    }
}

/// The head of an HTTP message without its length, and its body.
pub fn read_http(from: &mut impl BufRead) -> io::Result<(String, Vec<u8>)> {
    let (mut head, mut body) = (String::new(), Vec::new());
    loop {
        let mut line = String::new();
        if from.read_line(&mut line)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        match line.to_lowercase().strip_prefix("content-length:") {
            Some(length) => body.resize(length.trim().parse().unwrap(), 0),
            None if line == "\r\n" => return from.read_exact(&mut body).map(|()| (head, body)),
            None => head += &line,
        }
    }
}

pub fn write_http(mut to: impl Write, (head, body): (String, Vec<u8>)) -> io::Result<()> {
    let head = format!("{head}Content-Length: {}\r\n\r\n", body.len());
    to.write_all(&[head.as_bytes(), &body].concat())
}

/// A way to `target` on which each answer passes through `change`, with its call.
pub fn relay(
    target: SocketAddr,
    change: impl Fn(&Value, &mut Value) + Clone + Send + 'static,
) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let relay = move |near: TcpStream| -> io::Result<()> {
        let far = TcpStream::connect(target)?;
        let (mut calls, mut answers) = (BufReader::new(&near), BufReader::new(&far));
        loop {
            let call = read_http(&mut calls)?;
            let asked = serde_json::from_slice(&call.1)?;
            write_http(&far, call)?;
            let (head, mut body) = read_http(&mut answers)?;
            if let Ok(mut answer) = serde_json::from_slice(&body) {
                change(&asked, &mut answer);
                body = serde_json::to_vec(&answer)?;
            }
            write_http(&near, (head, body))?;
        }
    };
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let relay = relay.clone();
            thread::spawn(move || relay(near));
        }
    });
    address
}

/// A way to `target` on which this share of the answers is damaged.
fn liar(target: SocketAddr, share: f64, dice: Dice) -> SocketAddr {
    relay(target, move |_, answer| {
        if let Some(rng) = &mut *dice.lock()
            && rng.random_bool(share)
        {
            damage(answer, rng);
        }
    })
}

fn call(world: &World, rng: &mut ChaCha8Rng) {
    let service = world.hosts[US].service();
    let script_pubkey = world.hosts[PEER].service().new_address().unwrap().script_pubkey();
    let sat = [0, 293, 50_000, 50_000, 5_999_000, Amount::MAX_MONEY.to_sat(), u64::MAX];
    let output = TxOut { value: Amount::from_sat(*sat.choose(rng).unwrap()), script_pubkey };
    let outputs = vec![output; rng.random_range(0..3)];
    let rate = FeeRate::from_sat_per_kwu(*[0, 253, 5_000, 1 << 40, !0].choose(rng).unwrap());
    let own = rng.random::<bool>().then_some(rate);
    match rng.random_range(0..5) {
        0 => drop(service.estimate(outputs, own)),
        1 => drop(service.draft(outputs, own)),
        2 => drop(service.purse()),
        _ => drop(service.withdraw_to(outputs, own).map(|txid| service.bump(txid, rate))),
    }
}

fn run(seed: u64) {
    let (mut world, rng) = (World::open(false), &mut ChaCha8Rng::seed_from_u64(seed));
    let revoked = world.commitment_of(PEER);
    let mut payments = Vec::from([US, PEER].map(|from| world.lock_in(from, 200_000, 25)));
    payments.shuffle(rng);
    let closes = [revoked, world.commitment_of(PEER)];
    let dice = Arc::new(Mutex::new(Some(ChaCha8Rng::seed_from_u64(!seed))));
    let share = *[0.05, 0.2].choose(rng).unwrap();
    for endpoint in world.hosts[US].options.endpoints.iter_mut().take(1 + seed as usize % 2) {
        let address = liar(world.chain.address(), share, dice.clone());
        endpoint.url = format!("http://{address}").parse().unwrap();
    }
    world.hosts[US].take_over();
    for _ in 0..ACTIONS {
        match rng.random_range(0..16) {
            0 => world.hosts[US].take_over(),
            1 => world.hosts[US].force_close(),
            2 => drop(world.chain.broadcast(vec![closes.choose(rng).unwrap().clone()])),
            3 => payments.pop().iter().for_each(|payment| world.reveal(payment)),
            4 => drop(world.chain.reorg(1, Vec::new())),
            5 => world.set_fees(1, rng.random_range(1..50), rng.random_range(1..50)),
            6..=9 => call(&world, rng),
            _ => drop(world.chain.mine(rng.random_range(1..4))),
        }
        // It only lets answers come. Nothing is asserted until the end.
        thread::sleep(Duration::from_millis(40));
        world.hosts.iter_mut().for_each(|host| host.pump());
    }
    *dice.lock() = None;
    world.mine(1);
    world.hosts[US].take_over();
    world.mine(1);
}

#[test]
fn no_sequence_of_answers_and_calls_panics_the_service_or_leaves_it_behind() {
    static HAS_PANICKED: AtomicBool = AtomicBool::new(false);
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        // Other tests of this process may panic on purpose.
        HAS_PANICKED
            .fetch_or(panic.location().is_some_and(|it| it.file().contains("/src/")), Relaxed);
        report(panic)
    }));
    for_each_seed(4, run);
    assert!(!HAS_PANICKED.load(Relaxed));
}
