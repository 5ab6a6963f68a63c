//! Ends a call that has panicked.

use crate::host::{self, Op};
use core::fmt::{Result, Write};
use kestrel_abi::panic::{BYTES_MAX, VALUE};

#[allow(unsafe_code, reason = "only the linker knows where the constants lie")]
unsafe extern "C" {
    static __global_base: u8;
    static __data_end: u8;
}

/// Anyone can get a receipt, so that has only a constant message. The rest is for a trace, which
/// knows who is reading.
pub fn abort(panic: &core::panic::PanicInfo) -> ! {
    let mut note = Note { bytes: [0; BYTES_MAX], length: 0 };
    if let Some(place) = panic.location() {
        note.push(&place.line().to_le_bytes());
        note.push(place.file().as_bytes());
        note.push(&[0]);
        _ = write!(note, "{}", panic.message());
    }
    let message = panic.message().as_str().unwrap_or("the program panicked");
    let head = note.bytes.get(..note.length).unwrap_or_default();
    host::call(Op::Abort as u32, head, message.as_bytes(), &mut []);
    core::arch::wasm32::unreachable()
}

/// It needs no heap, which may be what failed.
struct Note {
    bytes: [u8; BYTES_MAX],
    length: usize,
}

impl Note {
    #[inline(never)]
    fn push(&mut self, bytes: &[u8]) {
        for (place, byte) in self.bytes.iter_mut().skip(self.length).zip(bytes) {
            (*place, self.length) = (*byte, self.length.wrapping_add(1));
        }
    }
}

impl Write for Note {
    /// Text that lies among the code's constants is no secret. Any other was made from a value.
    fn write_str(&mut self, text: &str) -> Result {
        let constants = &raw const __global_base..&raw const __data_end;
        let mark: &[u8] = if constants.contains(&text.as_ptr()) { &[] } else { &[VALUE] };
        [mark, text.as_bytes(), mark].into_iter().for_each(|it| self.push(it));
        Ok(())
    }
}
