//! Logs go to standard error: as text to a terminal, else as one JSON object a line.
//!
//! No process dies of a line that cannot be written. A node does not wait for one either.

use kestrel_net::LogQueue;
use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, Write, stderr};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use tracing_subscriber::EnvFilter;

static IS_NODE: AtomicBool = AtomicBool::new(false);

fn output() -> Box<dyn Write> {
    if IS_NODE.load(Relaxed) { Box::new(LogQueue) } else { Box::new(stderr()) }
}

pub fn start(is_node: bool) {
    IS_NODE.store(is_node, Relaxed);
    let filter = EnvFilter::try_from_env("KESTREL_LOG").unwrap_or_else(|_| "info".into());
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(output);
    let logger = logger.log_internal_errors(false);
    if stderr().is_terminal() {
        logger.init();
    } else {
        logger.json().flatten_event(true).init();
    }
    if is_node {
        // The usual hook would wait at a full pipe, and the node would hang instead of ending.
        std::panic::set_hook(Box::new(|panic| {
            let (thread, trace) = (std::thread::current(), Backtrace::capture());
            let trace = (trace.status() == BacktraceStatus::Captured).then(|| format!("\n{trace}"));
            let (name, trace) = (thread.name().unwrap_or_default(), trace.unwrap_or_default());
            last_words(format_args!("thread '{name}' {panic}{trace}"));
        }));
    }
    // A broken invariant must stop the whole process, not one of its threads.
    if !cfg!(debug_assertions) {
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report(panic);
            if !kestrel_vm::is_panic_contained() {
                std::process::abort();
            }
        }));
    }
}

/// Gives the lines so far a chance to be written.
pub fn flush() {
    _ = output().flush();
}

/// Says why the process ends, as far as that is possible.
pub fn last_words(text: std::fmt::Arguments) {
    _ = output().write_all(format!("{text}\n").as_bytes());
    flush();
}
