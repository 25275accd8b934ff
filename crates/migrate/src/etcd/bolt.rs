//! Reads the buckets of etcd's database, a bbolt file: a B+ tree whose pages have no checksums.
//!
//! The file may be damaged or still in use, so it is neither mapped nor locked, and every offset in
//! it is checked.

use std::fs::File;
use std::hash::Hasher;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bytes::{Buf, Bytes};

const MAGIC_AND_VERSION: u64 = 2 << 32 | 0xED0C_DAED;
const HEADER_BYTES: usize = 16;
const ELEMENT_BYTES: usize = 16;
const BRANCH: u16 = 1;
const LEAF: u16 = 2;
/// Deeper than any real tree, so that a loop of pages ends.
const MAX_DEPTH: u32 = 16;

type Items = Vec<(Bytes, Bytes)>;

pub struct Database {
    file: File,
    file_bytes: u64,
    meta: Meta,
}

struct Meta {
    page_bytes: u64,
    root: u64,
    transaction: u64,
}

impl Database {
    pub fn open(path: &Path) -> Result<Database> {
        let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
        // Commits go to the first two pages in turn, and a page is as large as the machine's.
        let offsets = [0, 4 << 10, 16 << 10, 64 << 10];
        let metas = offsets.into_iter().filter_map(|offset| Meta::read(&file, offset));
        let meta = metas.max_by_key(|meta| meta.transaction).context("it has no root")?;
        Ok(Database { file_bytes: file.metadata()?.len(), file, meta })
    }

    /// A bucket's keys and values, in order.
    pub fn bucket(&self, name: &str) -> Result<Items> {
        let (mut buckets, mut items) = (Items::new(), Items::new());
        self.walk(self.page(self.meta.root)?, 0, &mut buckets)?;
        let Some((_, mut bucket)) = buckets.into_iter().find(|(key, _)| key == name) else {
            return Ok(items);
        };
        let (root, _sequence) = (bucket.try_get_u64_le()?, bucket.try_get_u64_le()?);
        // A small bucket has its one page inline.
        self.walk(if root == 0 { bucket } else { self.page(root)? }, 0, &mut items)?;
        Ok(items)
    }

    fn page(&self, id: u64) -> Result<Bytes> {
        let read = |length: u64| {
            let offset = id.saturating_mul(self.meta.page_bytes);
            ensure!(offset.saturating_add(length) <= self.file_bytes, "page {id} is out of range");
            let mut bytes = vec![0; length as usize];
            self.file.read_exact_at(&mut bytes, offset)?;
            Ok(Bytes::from(bytes))
        };
        let mut header = read(HEADER_BYTES as u64)?;
        ensure!(header.get_u64_le() == id, "page {id} has another's number");
        let (_kind_and_count, overflow) = (header.get_u32_le(), header.get_u32_le());
        read((u64::from(overflow) + 1) * self.meta.page_bytes)
    }

    fn walk(&self, page: Bytes, depth: u32, items: &mut Items) -> Result<()> {
        ensure!(depth < MAX_DEPTH, "its pages form a loop");
        let part = |start: usize, length: usize| {
            let is_inside = start + length <= page.len();
            is_inside.then(|| page.slice(start..start + length)).context("a page is cut short")
        };
        let mut header = part(8, 4)?;
        let (kind, count) = (header.get_u16_le(), header.get_u16_le());
        for at in (0..usize::from(count)).map(|index| HEADER_BYTES + index * ELEMENT_BYTES) {
            let mut element = part(at, ELEMENT_BYTES)?;
            match kind {
                BRANCH => {
                    self.walk(self.page(element.slice(8..).get_u64_le())?, depth + 1, items)?
                }
                LEAF => {
                    let [_flags, skip, key, value] =
                        [(); 4].map(|()| element.get_u32_le() as usize);
                    items.push((part(at + skip, key)?, part(at + skip + key, value)?));
                }
                _ => bail!("a page is of the wrong kind"),
            }
        }
        Ok(())
    }
}

impl Meta {
    fn read(file: &File, offset: u64) -> Option<Meta> {
        let mut bytes = [0; 64];
        file.read_exact_at(&mut bytes, offset + HEADER_BYTES as u64).ok()?;
        let mut checksum = fnv::FnvHasher::default();
        checksum.write(&bytes[..56]);
        let mut words = &bytes[..];
        let [format, sizes, root, _, _, _, transaction, sum] = [(); 8].map(|()| words.get_u64_le());
        let page_bytes = sizes & u64::from(u32::MAX);
        (format == MAGIC_AND_VERSION
            && sum == checksum.finish()
            && [0, page_bytes].contains(&offset))
        .then_some(Meta { page_bytes, root, transaction })
    }
}
