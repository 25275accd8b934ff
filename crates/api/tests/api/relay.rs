//! A caller whose bytes can be kept on the way, as by a tunnel or a frozen process.

use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_config::Service;
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use crate::fixture::{Cluster, Lnd};

pub struct Relay {
    /// How many of the caller's bytes may go on to the host, and how many have come.
    allowed: watch::Sender<usize>,
    received: watch::Receiver<usize>,
    task: tokio::task::JoinHandle<std::io::Result<()>>,
}

impl Relay {
    pub fn to(cluster: &Cluster, host: usize) -> (Self, Lnd) {
        let (relay, url) = Self::before(cluster, host);
        (relay, LightningClient::new(cluster.connect_at(url, host, cluster.admin_token())))
    }

    /// One for any client, and its address.
    pub fn before(cluster: &Cluster, host: usize) -> (Self, String) {
        let target = cluster.configs[host].listen(Service::Api);
        let listener = cluster.runtime.block_on(TcpListener::bind((target.ip(), 0))).unwrap();
        let url = format!("https://{}", listener.local_addr().unwrap());
        let ((allowed, mut limit), (count, received)) =
            (watch::channel(usize::MAX), watch::channel(0));
        let task = cluster.runtime.spawn(async move {
            let (mut from_caller, mut to_caller) = listener.accept().await?.0.into_split();
            let (mut from_host, mut to_host) = TcpStream::connect(target).await?.into_split();
            tokio::spawn(async move { copy(&mut from_host, &mut to_caller).await });
            let (mut bytes, mut passed) = (Vec::new(), 0);
            loop {
                tokio::select! {
                    Ok(1..) = from_caller.read_buf(&mut bytes) => {}
                    Ok(()) = limit.changed() => {}
                    else => return std::io::Result::Ok(()),
                }
                count.send_replace(bytes.len());
                let end = bytes.len().min(*limit.borrow()).max(passed);
                to_host.write_all(&bytes[std::mem::replace(&mut passed, end)..end]).await?;
            }
        });
        (Self { allowed, received, task }, url)
    }

    /// Closes the connection to the host, as the end of the caller's process would.
    pub fn disconnect(&self) {
        self.task.abort();
    }

    pub fn received(&self) -> usize {
        *self.received.borrow()
    }

    /// Keeps back whatever follows so many bytes.
    pub fn pass_only(&self, bytes: usize) {
        self.allowed.send_replace(bytes);
    }

    pub async fn until_received(&mut self, bytes: usize) {
        self.received.wait_for(|received| *received >= bytes).await.unwrap();
    }
}
