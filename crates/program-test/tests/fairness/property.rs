//! Runs a property over many seeds. `FAIRNESS_SEEDS=5000` runs more of them than CI does.

use rand::SeedableRng;
pub use rand_chacha::ChaCha8Rng as Random;

/// Whether the case reached the situation that the property is about; or how the property broke.
pub type Verdict = Result<bool, String>;

/// Ends the case as broken, with this message, unless the condition holds.
macro_rules! ensure {
    ($holds:expr, $($message:tt)*) => {
        let holds: bool = $holds;
        if !holds {
            return Err(format!($($message)*));
        }
    };
}
pub(crate) use ensure;

/// Asserts that no seed breaks the property, and that this share of them put it to the test.
#[track_caller]
pub fn holds(seeds: u64, reached_percent_min: u64, case: impl Fn(&mut Random) -> Verdict) {
    let seeds = std::env::var("FAIRNESS_SEEDS").map_or(seeds, |text| text.parse().unwrap());
    let (reached, broken) = run(seeds, case);
    assert!(broken.is_empty(), "{}", broken[..broken.len().min(5)].join("\n"));
    assert!(reached * 100 >= seeds * reached_percent_min, "only {reached} of {seeds} cases count");
}

/// Asserts that some seed breaks the property, with a message that has these words.
#[track_caller]
pub fn breaks(seeds: u64, words: &str, case: impl Fn(&mut Random) -> Verdict) {
    let (_, broken) = run(seeds, case);
    assert!(broken.iter().any(|how| how.contains(words)), "no case gave {words:?}: {broken:#?}");
}

fn run(seeds: u64, case: impl Fn(&mut Random) -> Verdict) -> (u64, Vec<String>) {
    let (mut reached, mut broken) = (0, Vec::new());
    for seed in 0..seeds {
        let case = std::panic::AssertUnwindSafe(|| case(&mut Random::seed_from_u64(seed)));
        match std::panic::catch_unwind(case).unwrap_or_else(|_| panic!("seed {seed} panicked")) {
            Ok(counts) => reached += u64::from(counts),
            Err(how) => broken.push(format!("seed {seed}: {how}")),
        }
    }
    println!("of {seeds} seeds, {reached} reached the case and held, and {} broke", broken.len());
    (reached, broken)
}
