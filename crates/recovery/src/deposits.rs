//! The history in a copy of an arbiter's folder, which is all there is of what a host had missed.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use picket_history::deposit::{Key, Vault, segment_number};
use picket_history::{MOST_READ_BYTES, OtherHosts, Reply, Source};

#[derive(Clone, Default)]
pub struct Deposits {
    pub folder: PathBuf,
    pub secret: [u8; 32],
}

impl Deposits {
    pub fn names(&self) -> Vec<String> {
        Vault(self.folder.clone()).list().unwrap_or_default()
    }

    fn read(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        let mut read = Vault(self.folder.clone()).read(name, bytes.clone())?;
        Key::new(&self.secret).apply(name, bytes.start, &mut read);
        Ok(read)
    }
}

impl Source for Deposits {
    fn ask(&self, name: &str, bytes: Range<u64>, reply: Reply) {
        reply(self.read(name, bytes));
    }
}

impl OtherHosts for Deposits {
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        let names = self.names().into_iter().filter(move |it| segment_number(it) == Some(number));
        Box::new(names.map(|name| self.read(&name, 0..MOST_READ_BYTES)))
    }

    fn deposits(&self) -> Vec<(Box<dyn Source>, Vec<String>)> {
        vec![(Box::new(self.clone()), self.names())]
    }

    fn sources(&self) -> Vec<Box<dyn Source>> {
        vec![Box::new(self.clone())]
    }
}
