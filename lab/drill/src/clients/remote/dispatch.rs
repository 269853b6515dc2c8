//! What a driver has for the judge's ledger and audit, and how that is sent: its length, its length when it is
//! compressed, and those bytes.

use std::io::Read;

use anyhow::Result;
use baton_audit::Entry;
use baton_protocol::CertifiedBlock;
use borsh::{BorshDeserialize, BorshSerialize};
use zstd::bulk::{Compressor, Decompressor};

use crate::clients::Tally;

/// A quick one, since the drivers' cores are also those that time the run.
const LEVEL: i32 = 1;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Dispatch {
    /// What the clients have got since the last. Each block has the time at which it was held.
    News {
        packed_us: i64,
        entries: Vec<Entry>,
        blocks: Vec<(CertifiedBlock, i64)>,
    },
    Farewell {
        tally: Tally,
        failures: Vec<String>,
    },
}

#[derive(Default)]
pub(super) struct Packer {
    compressor: Compressor<'static>,
    plain: Vec<u8>,
}

impl Packer {
    pub fn pack(&mut self, dispatch: &Dispatch) -> Result<Vec<u8>> {
        self.plain.clear();
        dispatch.serialize(&mut self.plain)?;
        self.compressor.set_compression_level(LEVEL)?;
        let packed = self.compressor.compress(&self.plain)?;
        let lengths = [u32::try_from(self.plain.len())?, u32::try_from(packed.len())?];
        Ok([borsh::to_vec(&lengths)?, packed].concat())
    }
}

#[derive(Default)]
pub(super) struct Unpacker {
    decompressor: Decompressor<'static>,
    packed: Vec<u8>,
    plain: Vec<u8>,
}

impl Unpacker {
    pub fn read(&mut self, line: &mut impl Read) -> Result<Dispatch> {
        let [plain, packed] = <[u32; 2]>::deserialize_reader(line)?;
        self.packed.resize(packed as usize, 0);
        line.read_exact(&mut self.packed)?;
        self.plain.clear();
        self.plain.reserve(plain as usize);
        self.decompressor.decompress_to_buffer(&self.packed, &mut self.plain)?;
        Ok(borsh::from_slice(&self.plain)?)
    }
}
