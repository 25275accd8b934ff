//! The client and the framing, against a member that each test plays itself.

use std::net::SocketAddr;
use std::time::Duration;

use picket_config::{Tls, init};
use picket_kv::link::{self, Protocol, Reader, Writer};
use picket_kv::*;
use tokio::net::TcpListener;
use tokio::time::timeout;

struct Member {
    listener: TcpListener,
    address: SocketAddr,
    tls: Tls,
}

impl Member {
    async fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let hosts = [1, 2, 3].map(|host| [127, 0, 0, host].into());
        let args = init::Args::regtest(folder.path(), hosts, "http://192.0.2.9");
        let tls = init::write(&args).unwrap()[0].tls().unwrap();
        let listener = TcpListener::bind((hosts[0], 0)).await.unwrap();
        Self { address: listener.local_addr().unwrap(), listener, tls }
    }

    fn client(&self) -> Client {
        Client::new(self.address, self.tls.mutual_client.clone())
    }

    async fn accept(&self, protocol: Protocol) -> std::io::Result<(Reader, Writer)> {
        let (tcp, _) = self.listener.accept().await?;
        link::accept(tcp, self.tls.mutual_server.clone(), protocol).await
    }
}

fn put(key: usize, value_bytes: usize) -> Request {
    let puts = vec![(key.to_string(), vec![key as u8; value_bytes].into())];
    Request::Write(Txn { puts, ..Txn::default() })
}

#[tokio::test]
async fn requests_keep_their_order_and_answers_find_their_callers_in_any() {
    let member = Member::start().await;
    let client = member.client();
    let requests: Vec<_> = (0..200).map(|key| put(key, [0, 9, 70_000, 300_000][key % 4])).collect();
    let calls: Vec<_> = requests.iter().map(|request| client.call(request.clone())).collect();
    let (mut reader, mut writer) = member.accept(CLIENT_PROTOCOL).await.unwrap();
    let mut ids = Vec::new();
    for request in &requests {
        let ask: Ask = reader.receive().await.unwrap();
        assert!(ask.request == *request);
        ids.push(ask.id);
    }
    for (key, id) in ids.into_iter().enumerate().rev() {
        let response = Response::Occupied { key: key.to_string() };
        writer.send(&Reply { id, response }).await.unwrap();
    }
    for (key, call) in calls.into_iter().enumerate() {
        assert_eq!(call.await.unwrap(), Response::Occupied { key: key.to_string() });
    }
}

#[tokio::test]
async fn a_broken_connection_fails_its_calls_and_is_made_anew() {
    let member = Member::start().await;
    let client = member.client();
    let (call, mut watch) =
        (client.call(Request::Status), client.watch("a".into().."b".into(), Revision(0)));
    drop(member.accept(CLIENT_PROTOCOL).await.unwrap());
    assert!(call.await.is_err() && watch.next().await.is_none());

    let (mut reader, mut writer) = member.accept(CLIENT_PROTOCOL).await.unwrap();
    let call = client.call(put(1, 1));
    let Ask { id, .. } = reader.receive().await.unwrap();
    writer.send(&Reply { id, response: Response::Committed }).await.unwrap();
    assert_eq!(call.await.unwrap(), Response::Committed);
}

#[tokio::test]
async fn only_the_latest_watch_runs_and_dropping_it_ends_it() {
    let member = Member::start().await;
    let client = member.client();
    let [mut earlier, mut later] =
        [1, 2].map(|at| client.watch("a".into().."b".into(), Revision(at)));
    let (mut reader, mut writer) = member.accept(CLIENT_PROTOCOL).await.unwrap();
    assert_eq!(earlier.next().await, None);
    drop(earlier);
    reader.receive::<Ask>().await.unwrap();
    let Ask { id, .. } = reader.receive().await.unwrap();
    for value in ["1", "2"] {
        let pairs = vec![("a".to_owned(), value.into())];
        writer.send(&Reply { id, response: Response::Changed(pairs.clone()) }).await.unwrap();
        assert_eq!(later.next().await, Some(pairs));
    }
    let _call = client.call(Request::Status);
    drop(later);
    for expected in [Request::Status, Request::Unwatch] {
        assert_eq!(reader.receive::<Ask>().await.unwrap().request, expected);
    }
}

#[tokio::test]
async fn a_member_that_stops_reading_is_given_up_and_the_queue_is_bounded() {
    let member = Member::start().await;
    let (client, large) = (member.client(), put(1, 1 << 20));
    let _connection = member.accept(CLIENT_PROTOCOL).await.unwrap();
    let mut calls: Vec<_> = (0..2_000).map(|_| client.call(large.clone())).collect();
    let refused = calls.pop().unwrap().await.unwrap_err();
    assert!(refused.to_string().contains("too many requests"), "{refused}");
    assert!(timeout(Duration::from_secs(20), calls.remove(0)).await.unwrap().is_err());
}

#[tokio::test]
async fn another_version_and_another_cluster_are_refused() {
    let (member, stranger) = (Member::start().await, Member::start().await);
    let call = member.client().call(Request::Status);
    assert!(member.accept(Protocol { version: 9, ..CLIENT_PROTOCOL }).await.is_err());
    assert!(call.await.unwrap_err().to_string().contains("speaks version 9"));

    let call = Client::new(stranger.address, member.tls.mutual_client).call(Request::Status);
    assert!(stranger.accept(CLIENT_PROTOCOL).await.is_err() && call.await.is_err());
}

#[tokio::test]
async fn nothing_over_a_limit_is_sent_or_read() {
    let member = Member::start().await;
    let client = member.client();
    let small = Protocol { largest_frame_bytes: 100, ..CLIENT_PROTOCOL };
    let (mut reader, mut writer) = member.accept(small).await.unwrap();
    assert_eq!(client.call(put(1, LARGEST_TXN_BYTES)).await.unwrap(), Response::TooLarge);
    assert!(writer.feed(&vec![0u8; 101]).is_err() && writer.fed_bytes() == 0);
    let _call = client.call(put(1, 101));
    assert!(reader.receive::<Ask>().await.unwrap_err().to_string().contains("over the limit"));
}
