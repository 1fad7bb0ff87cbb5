//! What a validator keeps of an epoch that has stopped for good: its proofs, and this validator's chunks.
//!
//! Nobody serves that epoch any more, so its successor does, until all that has had its life.
//! `lattice migrate` writes the folder once, and it is then only read.
//!
//! | file | holds |
//! |---|---|
//! | `records` | each record's length, its checksum, and the record |
//! | `index` | the start of each key and its record's offset, sorted. It is written last |
//! | `whole` | nothing. It says that no final block's proof is missing |

use borsh::{BorshDeserialize, BorshSerialize};
use lattice_erasure::Chunk;
use lattice_files as files;
use lattice_protocol::{BlockId, ChainName, Digest, Header, Proof, RulingKind, decode, encode};
use std::{
    fs::{self, File},
    io::{self, BufWriter, Write},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

pub const FOLDER: &str = "estate";
/// A chunk of the largest bundle among the fewest validators, with room to spare.
pub const MOST_RECORD_BYTES: usize = lattice_protocol::MAX_BUNDLE_BYTES as usize + (64 << 10);
const ENTRY_BYTES: u64 = 16;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Record {
    /// One that ends its block.
    Ruling(Box<Proof>),
    Chunk(Box<Header>, Chunk),
}

pub fn ruling_key(block: BlockId) -> Digest {
    Digest::of("estate's ruling", &block)
}

pub fn final_key(chain: &ChainName, number: u64) -> Digest {
    Digest::of("estate's final block", &(chain, number))
}

pub fn chunk_key(block: BlockId) -> Digest {
    Digest::of("estate's chunk", &block)
}

impl Record {
    pub fn keys(&self) -> Vec<Digest> {
        match self {
            Self::Chunk(header, _) => vec![chunk_key(header.id())],
            Self::Ruling(proof) => {
                let is_final = proof.ruling.kind == RulingKind::Final;
                let numbered =
                    is_final.then(|| final_key(&proof.header.chain, proof.header.number));
                [ruling_key(proof.ruling.block)].into_iter().chain(numbered).collect()
            }
        }
    }
}

pub struct Writer {
    folder: PathBuf,
    records: BufWriter<File>,
    length: u64,
    index: Vec<[u64; 2]>,
}

impl Writer {
    /// In place of whatever an earlier attempt has left in the data directory.
    pub fn new(data: &Path) -> io::Result<Self> {
        let folder = data.join(FOLDER);
        _ = fs::remove_dir_all(&folder);
        files::make_folder(&folder)?;
        let records = BufWriter::new(File::create(folder.join("records"))?);
        Ok(Self { folder, records, length: 0, index: Vec::new() })
    }

    /// Of two with one key, the later is found.
    pub fn add(&mut self, record: &Record) -> io::Result<()> {
        let bytes = encode(record);
        self.index.extend(record.keys().iter().map(|key| [key.number(), self.length]));
        self.records.write_all(&encode(&[bytes.len() as u32, crc32fast::hash(&bytes)]))?;
        self.length += 8 + bytes.len() as u64;
        self.records.write_all(&bytes)
    }

    pub fn finish(mut self, is_whole: bool) -> io::Result<()> {
        self.records.into_inner()?.sync_all()?;
        if is_whole {
            File::create(self.folder.join("whole"))?;
        }
        self.index.sort_unstable_by_key(|&[key, offset]| (key, std::cmp::Reverse(offset)));
        let index =
            Vec::from_iter(self.index.as_flattened().iter().flat_map(|it| it.to_le_bytes()));
        files::replace(&self.folder.join("index"), &index, files::PUBLIC)
    }
}

pub struct Reader {
    records: File,
    index: File,
    entries: u64,
    pub is_whole: bool,
}

fn read_at<T: BorshDeserialize>(file: &File, offset: u64) -> io::Result<T> {
    let mut bytes = vec![0; size_of::<T>()];
    file.read_exact_at(&mut bytes, offset)?;
    decode(&bytes)
}

impl Reader {
    /// `None` if the data directory has no estate.
    pub fn open(data: &Path) -> io::Result<Option<Self>> {
        let folder = data.join(FOLDER);
        let index = match File::open(folder.join("index")) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            index => index?,
        };
        let (records, is_whole) =
            (File::open(folder.join("records"))?, folder.join("whole").exists());
        Ok(Some(Self { records, entries: index.metadata()?.len() / ENTRY_BYTES, index, is_whole }))
    }

    fn entry(&self, at: u64) -> io::Result<[u64; 2]> {
        read_at(&self.index, at * ENTRY_BYTES)
    }

    fn record(&self, offset: u64) -> io::Result<Record> {
        let [length, checksum]: [u32; 2] = read_at(&self.records, offset)?;
        let mut bytes = vec![0; MOST_RECORD_BYTES.min(length as usize)];
        self.records.read_exact_at(&mut bytes, offset + 8)?;
        if crc32fast::hash(&bytes) != checksum {
            return Err(io::Error::other("a record of the last epoch is damaged"));
        }
        decode(&bytes)
    }

    pub fn get(&self, key: Digest) -> io::Result<Option<Record>> {
        let (mut low, mut high) = (0, self.entries);
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.entry(middle)?[0] < key.number() {
                (middle + 1, high)
            } else {
                (low, middle)
            };
        }
        for at in low..self.entries {
            let [start, offset] = self.entry(at)?;
            if start != key.number() {
                break;
            }
            let record = self.record(offset)?;
            if record.keys().contains(&key) {
                return Ok(Some(record));
            }
        }
        Ok(None)
    }

    /// Every record that is sound, in the order of writing.
    pub fn all(&self) -> io::Result<impl Iterator<Item = Record>> {
        let offsets = (0..self.entries).map(|at| Ok(self.entry(at)?[1]));
        let offsets: std::collections::BTreeSet<u64> = offsets.collect::<io::Result<_>>()?;
        Ok(offsets.into_iter().filter_map(|offset| self.record(offset).ok()))
    }
}
