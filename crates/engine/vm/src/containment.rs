//! Keeps a fault of the compiler from stopping the replica.
//!
//! Every replica compiles the same strangers' bytes, and again at each replay. So a panic there would
//! end the venue for good, where refusing the module harms nobody.

use std::{cell::Cell, panic::AssertUnwindSafe};

thread_local! {
    static IS_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Whether a panic on this thread would only get a module refused. Any other must end the process.
pub fn is_panic_contained() -> bool {
    IS_CONTAINED.get()
}

/// Gives `None` if `work` panics. It must share nothing that it changes.
pub(crate) fn contain<T>(work: impl FnOnce() -> T) -> Option<T> {
    let before = IS_CONTAINED.replace(true);
    let result = std::panic::catch_unwind(AssertUnwindSafe(work));
    IS_CONTAINED.set(before);
    result.ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_panic_is_contained_only_within_the_work() {
        assert_eq!(contain(is_panic_contained), Some(true));
        assert_eq!(contain(|| std::panic::resume_unwind(Box::new(()))), None::<()>);
        assert!(!is_panic_contained());
    }

    /// No program is known to make the interpreter panic, so a host function stands in. It runs in a child process.
    #[test]
    #[cfg(target_arch = "x86_64")]
    #[should_panic(expected = "cannot unwind")]
    fn known_panic_while_the_interpreter_runs_ends_the_process() {
        use wasmi::{Func, Instance, Module, Store};
        if std::env::var_os("KESTREL_TEST_CHILD").is_none() {
            let mut child = std::process::Command::new("sh");
            child.args(["-c", "ulimit -c 0; exec \"$0\" --nocapture known_panic_while"]);
            child.arg(std::env::current_exe().unwrap()).env("KESTREL_TEST_CHILD", "1");
            let ended = child.output().unwrap();
            return assert!(
                ended.status.code().is_some(),
                "{}",
                String::from_utf8_lossy(&ended.stderr)
            );
        }
        let text = r#"(module (import "" "" (func)) (func (export "run") call 0))"#;
        let mut store = Store::<()>::default();
        let module = Module::new(store.engine(), wat::parse_str(text).unwrap()).unwrap();
        let fault = Func::wrap(&mut store, || -> () { panic!("a fault") });
        let instance = Instance::new(&mut store, &module, &[fault.into()]).unwrap();
        let run = instance.get_typed_func::<(), ()>(&store, "run").unwrap();
        assert!(contain(|| run.call(&mut store, ())).is_none());
    }
}
