//! A script's memory, and the form in which that waits.

use std::{cell::RefCell, ops::Range};

const CHUNK_BYTES: usize = 16;
/// No number at a 16-bit offset can pass its end, so a step needs no check of bounds.
const ROOM_BYTES: usize = (1 << 16) + CHUNK_BYTES;

thread_local! {
    /// The memories of this thread's last scripts, which are still in its cache.
    static SPARES: RefCell<Vec<Memory>> = const { RefCell::new(Vec::new()) };
}

/// Past a script's own length it holds whatever earlier ones left, which no checked step reaches.
#[derive(Debug)]
pub struct Memory(pub Box<[u8; ROOM_BYTES]>);

/// The chunks in which a memory differs from its template's.
#[derive(Clone, Debug, Default)]
pub struct Packed(Vec<(u16, [u8; CHUNK_BYTES])>);

impl Packed {
    pub fn new(memory: &[u8], template: &[u8]) -> Self {
        let ((whole, rest), (usual, usual_rest)) = (memory.as_chunks(), template.as_chunks());
        let mut chunks = Vec::with_capacity(16);
        for (at, (own, usual)) in whole.iter().zip(usual).enumerate() {
            if own != usual {
                chunks.push((at as u16, *own));
            }
        }
        if rest != usual_rest {
            let mut last = [0; CHUNK_BYTES];
            last[..rest.len()].copy_from_slice(rest);
            chunks.push((whole.len() as u16, last));
        }
        Self(chunks)
    }

    pub fn unpack(&self, template: &[u8]) -> Memory {
        let mut memory = Memory::holding(template);
        let chunks = memory.0.as_chunks_mut().0;
        self.0.iter().for_each(|(at, chunk)| chunks[usize::from(*at)] = *chunk);
        memory
    }

    pub fn chunks(&self) -> &[impl Sized] {
        &self.0
    }
}

pub fn range(at: u16, length: u16) -> Range<usize> {
    usize::from(at)..usize::from(at) + usize::from(length)
}

impl Memory {
    pub fn holding(bytes: &[u8]) -> Self {
        let new = || Self(vec![0; ROOM_BYTES].try_into().expect("it has that length"));
        let mut memory = SPARES.with_borrow_mut(Vec::pop).unwrap_or_else(new);
        memory.0[..bytes.len()].copy_from_slice(bytes);
        memory
    }

    /// Leaves it to this thread's next script.
    pub fn give_back(self) {
        SPARES.with_borrow_mut(|spares| {
            if spares.len() < crate::limits::PROGRAMS_MAX {
                spares.push(self);
            }
        });
    }
}

/// A memory as steps see it.
pub struct Numbers<'a>(pub &'a mut [u8; ROOM_BYTES]);

impl Numbers<'_> {
    #[inline(always)]
    fn bytes<const N: usize>(&self, at: u16) -> [u8; N] {
        self.0[range(at, N as u16)].try_into().expect("the range has that length")
    }

    #[inline(always)]
    fn put<const N: usize>(&mut self, at: u16, bytes: [u8; N]) {
        self.0[range(at, N as u16)].copy_from_slice(&bytes);
    }

    #[inline(always)]
    pub fn get(&self, at: u16) -> i128 {
        i128::from_le_bytes(self.bytes(at))
    }

    #[inline(always)]
    pub fn set(&mut self, at: u16, value: i128) {
        self.put(at, value.to_le_bytes());
    }

    #[inline(always)]
    pub fn load(&self, at: u16, width: u16, signed: bool) -> i128 {
        let bits = match width {
            1 => u8::from_le_bytes(self.bytes(at)).into(),
            2 => u16::from_le_bytes(self.bytes(at)).into(),
            4 => u32::from_le_bytes(self.bytes(at)).into(),
            _ => u64::from_le_bytes(self.bytes(at)),
        };
        extend(bits, width, signed)
    }

    /// None if the value does not fit.
    #[inline(always)]
    pub fn store(&mut self, at: u16, width: u16, signed: bool, value: i128) -> Option<()> {
        let bits = value as u64;
        match width {
            1 => self.put(at, (bits as u8).to_le_bytes()),
            2 => self.put(at, (bits as u16).to_le_bytes()),
            4 => self.put(at, (bits as u32).to_le_bytes()),
            _ => self.put(at, bits.to_le_bytes()),
        }
        (extend(bits, width, signed) == value).then_some(())
    }
}

/// The number in the lowest `width` bytes of `bits`.
#[inline(always)]
fn extend(bits: u64, width: u16, signed: bool) -> i128 {
    let spare = 64 - 8 * u32::from(width);
    if signed { ((bits << spare) as i64 >> spare).into() } else { (bits << spare >> spare).into() }
}
