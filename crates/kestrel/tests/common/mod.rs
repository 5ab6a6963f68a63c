//! Waits out an election as a user would, since a busy host can cause one at any time.
//!
//! This is for the steps that set a test's scene. What is promised about refusals is tested through
//! clients that count each one.

#![allow(dead_code, unused_imports, reason = "each test binary uses a part")]

mod commands;
mod patient;

pub use {commands::settle, patient::Patient};

/// How long anything may take before a test gives up on it.
pub const PATIENCE: std::time::Duration = std::time::Duration::from_secs(60);
