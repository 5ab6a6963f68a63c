//! The raw interface to the venue. The other modules are typed wrappers of it.

use alloc::{vec, vec::Vec};
pub use kestrel_abi::Op;
use zerocopy::{FromBytes, IntoBytes};

/// Makes one host call, and gives its status. See [`kestrel_abi`].
#[cfg(target_arch = "wasm32")]
#[allow(unsafe_code, reason = "every import is unsafe to call")]
#[inline]
pub fn call(op: u32, head: &[u8], tail: &[u8], out: &mut [u8]) -> i32 {
    #[link(wasm_import_module = "kestrel")]
    unsafe extern "C" {
        fn host_v1(
            op: u32,
            head: *const u8,
            _: usize,
            tail: *const u8,
            _: usize,
            out: *mut u8,
            _: usize,
        ) -> i32;
    }
    crate::script::check_order(op);
    // SAFETY: the host reads only `head` and `tail`, and writes only `out`, within these lengths.
    unsafe {
        host_v1(
            op,
            head.as_ptr(),
            head.len(),
            tail.as_ptr(),
            tail.len(),
            out.as_mut_ptr(),
            out.len(),
        )
    }
}

/// Makes one host call, and gives its status. See [`kestrel_abi`].
#[cfg(not(target_arch = "wasm32"))]
pub fn call(_op: u32, _head: &[u8], _tail: &[u8], _out: &mut [u8]) -> i32 {
    panic!("a program runs only as WebAssembly: test it with kestrel-program-test")
}

/// Makes one host call, and gives its whole reply or its negative status.
pub fn ask(op: u32, head: &[u8], tail: &[u8]) -> Result<Vec<u8>, i32> {
    // Most replies fit, which saves a second host call.
    let mut reply = vec![0; 256];
    let status = call(op, head, tail, &mut reply);
    let length = usize::try_from(status).map_err(|_| status)?;
    if length > reply.len() {
        drop(reply);
        return Ok(fetch(length));
    }
    reply.truncate(length);
    Ok(reply)
}

pub(crate) fn fetch(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    if length > 0 {
        call(Op::Fetch as u32, &[], &[], &mut bytes);
    }
    bytes
}

/// Makes a host call whose reply is one `T`, or none.
pub(crate) fn ask_for<T: FromBytes + IntoBytes>(op: Op, head: &[u8]) -> Option<T> {
    let mut reply = T::new_zeroed();
    (call(op as u32, head, &[], reply.as_mut_bytes()) >= 0).then_some(reply)
}

/// Takes one `T` off the front of a reply.
pub(crate) fn next<T: FromBytes>(reply: &mut &[u8]) -> T {
    let Ok((value, rest)) = T::read_from_prefix(reply) else {
        crate::abort("a reply is too short")
    };
    *reply = rest;
    value
}

/// Takes `count` of them, with one copy.
pub(crate) fn many<T: FromBytes + IntoBytes + Clone>(reply: &mut &[u8], count: usize) -> Vec<T> {
    let mut values = vec![T::new_zeroed(); count];
    let (bytes, rest) = reply.split_at(count * size_of::<T>());
    values.as_mut_bytes().copy_from_slice(bytes);
    *reply = rest;
    values
}

/// Takes all that are left.
pub(crate) fn rest<T: FromBytes + IntoBytes + Clone>(mut reply: &[u8]) -> Vec<T> {
    let count = reply.len() / size_of::<T>();
    many(&mut reply, count)
}
