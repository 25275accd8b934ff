//! One source of three invents a block.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

use bitcoin::Block;
use bitcoin::consensus::encode::serialize_hex;
use serde_json::{Value, json};

use super::*;

#[test]
fn one_sources_false_billions_do_not_end_the_recovery() {
    let [first, second, liar] = [10, 0, 0].map(chain);
    let list = funded_on(&first);
    let blocks = first.client().blocks_since(None).unwrap().blocks;
    for block in &blocks {
        [&second, &liar].iter().for_each(|it| it.client().replay(block.clone()).unwrap());
    }
    // The peer knows this script, and anybody does once our balance on a commitment has been swept.
    let (terms, secrets) = (&list.channels[&KEY].terms, keys().channel(KEY));
    let close = spend(list.channels[&KEY].funding.outpoint, vec![paying(1_000, Script::new())]);
    let number = terms.commitment_number(&close).unwrap();
    let point = curve::public_key(&secrets.commitment_secret(number));
    let local = CommitmentKeys::local(
        &Keyring::new(terms, &list.channels[&KEY].funding, &secrets),
        number,
        point,
        false,
    );
    let all = paying(Amount::MAX_MONEY.to_sat(), &to_local_script(&local, DELAY));
    let txid = close.compute_txid();
    let mut block = blocks.last().unwrap().clone();
    (block.header.prev_blockhash, block.header.time) = (block.block_hash(), block.header.time + 60);
    block.txdata.truncate(1);
    block.txdata[0].output.truncate(1);
    block.txdata[0].input[0].witness.clear();
    block.txdata.push(close);
    block.txdata.extend((0..9_000).map(|at| spend(OutPoint::new(txid, at), vec![all.clone()])));
    picket_simchain::commit_to_witnesses(&mut block);
    picket_simchain::seal(&mut block);
    let liar = forger(&liar, block);
    let credentials = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&credentials, picket_simchain::CREDENTIALS).unwrap();
    let endpoints = [first.addresses()[0], second.addresses()[0], liar].map(|at| ChainEndpoint {
        url: format!("http://{at}").parse().unwrap(),
        credentials_file: Some(credentials.path().into()),
        ca_file: None,
    });
    let ((gate, _keeper), keys, to, old) = (Gate::detached(), keys(), to(), Default::default());
    let mut scan =
        Scan::new((&list, &old, &keys, &to), purse(), &endpoints, Network::Regtest, gate).unwrap();
    for _ in 0..4 {
        assert!(scan.advance().is_ok());
    }
}

/// A source that has `block` after the blocks of `real`.
fn forger(real: &Server, block: Block) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, mut blocks) =
        (listener.local_addr().unwrap(), real.client().blocks_since(None).unwrap().blocks);
    blocks.push(block);
    let answer = move |call: &Value| {
        let (first, tip) = (&call["params"][0], blocks.last().unwrap());
        let result = match call["method"].as_str().unwrap() {
            "getblockchaininfo" => json!({
                "chain": "regtest",
                "blocks": blocks.len(),
                "headers": blocks.len(),
                "bestblockhash": tip.block_hash(),
                "initialblockdownload": false,
                "time": tip.header.time,
            }),
            "getblockhash" => json!(blocks[first.as_u64().unwrap() as usize - 1].block_hash()),
            "getblock" => {
                let block = blocks.iter().find(|it| json!(it.block_hash()) == *first);
                json!(block.map(serialize_hex))
            }
            _ => Value::Null,
        };
        json!({ "id": call["id"], "result": result })
    };
    std::thread::spawn(move || listener.incoming().flatten().for_each(|it| _ = serve(it, &answer)));
    address
}

/// Answers one batch of calls.
fn serve(mut stream: TcpStream, answer: impl Fn(&Value) -> Value) -> anyhow::Result<()> {
    let (mut reader, mut body, mut line) = (BufReader::new(&stream), Vec::new(), String::new());
    while reader.read_line(&mut line)? > 2 {
        let header = std::mem::take(&mut line).to_lowercase();
        if let Some(length) = header.strip_prefix("content-length:") {
            body.resize(length.trim().parse()?, 0);
        }
    }
    reader.read_exact(&mut body)?;
    let calls: Vec<Value> = serde_json::from_slice(&body)?;
    let text = Value::from_iter(calls.iter().map(answer)).to_string();
    let head = "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length";
    Ok(write!(stream, "{head}: {}\r\n\r\n{text}", text.len())?)
}
