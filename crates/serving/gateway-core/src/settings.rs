//! A gateway's limits. Those on sizes apply to each shard.

use std::time::Duration;

/// A gateway's limits.
#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// How many replicas' feeds to take at once. Each piece is used from whichever is first. An
    /// uplink that takes none only puts queries.
    pub feeds: usize,
    /// How often it sees whether it could take a smaller share of the output.
    pub share_period: Duration,
    /// It does that only if its feed brought so much meanwhile.
    pub share_from_bytes: usize,
    /// How long requests are held without a leader before new ones are refused.
    pub hold: Duration,
    /// Below this age of the oldest unanswered request, the venue is not overloaded.
    pub healthy_age: Duration,
    /// Operations that may be in flight whatever the recent throughput.
    pub window_ops_min: u64,
    /// The throughput that is counted on when clients that return together are welcomed.
    pub welcome_ops_per_s_min: u64,
    /// The most memory for requests in flight.
    pub in_flight_bytes_max: usize,
    /// The most memory for one customer's unfinished frames. All together have twice as much.
    pub input_bytes_max: usize,
    /// The most output that one connection may leave unread.
    pub backlog_bytes_max: usize,
    /// The most output that all connections may leave unread. The worst are dropped first.
    pub all_backlog_bytes_max: usize,
    /// The most of the feed that is kept for clients to resume from. Shards share it.
    pub recent_bytes_max: usize,
    /// The most items in one page of the archive's history.
    pub history_page: u32,
    /// Under older rules than these it takes no request.
    pub oldest_rules: kestrel_types::Rules,
    /// Names the gateway's binary, for the status.
    pub build: &'static str,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            feeds: 2,
            share_period: Duration::from_secs(2),
            share_from_bytes: 1 << 20,
            hold: Duration::from_millis(700),
            healthy_age: Duration::from_millis(250),
            window_ops_min: 20_000,
            welcome_ops_per_s_min: 20_000,
            in_flight_bytes_max: 128 << 20,
            input_bytes_max: 32 << 20,
            backlog_bytes_max: 32 << 20,
            all_backlog_bytes_max: 256 << 20,
            recent_bytes_max: 128 << 20,
            history_page: kestrel_types::PAGE_MAX,
            oldest_rules: kestrel_types::Rules::OLDEST_SERVED,
            build: "",
        }
    }
}
