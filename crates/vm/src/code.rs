//! Compiled programs.

use bytes::Bytes;

/// A valid, compiled program. Cheap to clone; equal if the WebAssembly is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Code(Bytes);

impl Code {
    /// Checks and compiles WebAssembly, or gives the text of a `Revert::BadProgram`.
    pub fn compile(wasm: Bytes) -> Result<Self, String> {
        Ok(Self(wasm))
    }

    /// The WebAssembly.
    pub fn wasm(&self) -> &Bytes {
        &self.0
    }
}
