//! How the oracle keys' prices become a mark.

use crate::desk::*;
use kestrel_types::*;

/// One market, whose mark starts at 1,000.
struct Feeds(Desk);

impl Feeds {
    fn new(keys: u32) -> Self {
        Self::under(Rules::NEWEST, keys)
    }

    fn under(rules: Rules, keys: u32) -> Self {
        let mut feeds = Self(Desk::guarded(rules, &[1_000], &[]));
        (0..keys).for_each(|key| _ = feeds.send(key, 1_000));
        feeds
    }

    fn mark(&self) -> (u32, Trust) {
        let info = &self.0.exchange.marks().markets[0];
        (info.mark.0, info.trust)
    }

    fn send(&mut self, key: u32, price: u32) -> (u32, Trust) {
        let prices = [(MarketId(0), Ticks(price))];
        self.0.step(|exchange, out| exchange.quote_prices(KeyId(key), &prices, out).unwrap());
        self.mark()
    }

    fn wait(&mut self, ms: u64) -> (u32, Trust) {
        (0..ms / 50).for_each(|_| drop(self.0.close(50)));
        self.mark()
    }

    /// These keys send these prices once a second, until a silent key no longer counts.
    fn hold(&mut self, votes: &[(u32, u32)]) -> (u32, Trust) {
        for _ in 0..7 {
            self.wait(1_000);
            votes.iter().for_each(|&(key, price)| _ = self.send(key, price));
        }
        self.mark()
    }
}

#[test]
fn one_key_of_several_cannot_move_the_mark() {
    assert_eq!(Feeds::under(Rules::FIRST, 3).send(2, 800).0, 800);
    for (keys, wrong) in (2..6).flat_map(|keys| [100, 800, 1_200, 9_000].map(|it| (keys, it))) {
        let votes: Vec<_> = (1..keys).map(|key| (key, 1_000)).chain([(0, wrong)]).collect();
        // Of two that disagree, nobody can say which is right.
        let trust = if keys == 2 { Trust::Stale } else { Trust::Fresh };
        assert_eq!(Feeds::new(keys).hold(&votes), (1_000, trust), "{keys} keys, one at {wrong}");
    }
}

#[test]
fn the_first_of_several_keys_cannot_move_a_new_markets_mark_before_the_others_have_had_a_minute() {
    let listed = |oracles| {
        let mut feeds = Feeds::new(0);
        feeds.0.exchange.note_oracles(oracles);
        feeds
    };
    assert_eq!(listed(1).send(0, 800), (800, Trust::Fresh));
    let mut feeds = listed(3);
    assert_eq!([800, 1_015, 1_030].map(|price| feeds.send(0, price).0), [1_000, 1_015, 1_015]);
    assert_eq!(feeds.hold(&[(1, 990), (2, 990)]), (990, Trust::Fresh));

    // Keys may also divide the markets among them.
    let mut feeds = listed(3);
    (0..8).for_each(|_| assert_eq!(feeds.hold(&[(0, 800)]), (1_000, Trust::Stale)));
    assert_eq!(feeds.hold(&[(0, 800)]), (800, Trust::Fresh));
    assert_eq!(feeds.hold(&[(0, 400)]), (400, Trust::Fresh));
}

#[test]
fn the_mark_follows_the_middle_of_the_live_keys() {
    let mut feeds = Feeds::new(3);
    assert_eq!(feeds.hold(&[(0, 1_010), (1, 1_100), (2, 1_030)]), (1_030, Trust::Fresh));
    assert_eq!(feeds.hold(&[(0, 900), (1, 905)]), (905, Trust::Fresh));
    assert_eq!(feeds.0.exchange.silent_oracles(), [KeyId(2)].into());
}

#[test]
fn a_key_left_alone_is_followed_only_a_little_until_the_others_are_revoked() {
    let mut feeds = Feeds::new(3);
    assert_eq!(feeds.hold(&[(0, 1_015)]), (1_015, Trust::Fresh));
    assert_eq!(feeds.hold(&[(0, 1_030)]), (1_015, Trust::Stale));
    (1..3).for_each(|key| feeds.0.exchange.forget_oracle(KeyId(key)));
    assert_eq!(feeds.mark(), (1_030, Trust::Fresh));
}

#[test]
fn dead_keys_hold_up_a_fall_for_a_minute_at_most() {
    let mut feeds = Feeds::new(2);
    for _ in 0..9 {
        assert_eq!(feeds.hold(&[(0, 800)]), (1_000, Trust::Stale));
    }
    assert_eq!(feeds.hold(&[(0, 800)]), (800, Trust::Fresh));
    assert_eq!(feeds.0.exchange.silent_oracles(), [KeyId(1)].into());
}

#[test]
fn a_key_left_alone_never_makes_a_jump_at_once_or_in_steps() {
    let after_a_minute = |rules, steps: &[u32]| {
        let mut feeds = Feeds::under(rules, 3);
        (0..10).for_each(|_| _ = feeds.hold(&[(0, 1_000)]));
        steps.iter().for_each(|price| _ = feeds.hold(&[(0, *price)]));
        feeds
    };
    assert_eq!(after_a_minute(Rules(3), &[10]).mark(), (10, Trust::Fresh));
    for (steps, mark) in [(&[10][..], 1_000), (&[9_000], 1_000), (&[800, 650, 520], 800)] {
        let (mut feeds, last) = (after_a_minute(Rules::NEWEST, steps), steps[steps.len() - 1]);
        assert_eq!(feeds.mark(), (mark, Trust::Stale));
        assert_eq!(feeds.hold(&[(0, last), (1, last)]), (last, Trust::Fresh));
    }
}

#[test]
fn revoking_a_key_takes_back_its_jump() {
    let mut feeds = Feeds::new(1);
    assert_eq!(feeds.send(0, 10), (1_000, Trust::Jumping));
    feeds.0.exchange.forget_oracle(KeyId(0));
    assert_eq!(feeds.wait(3_000), (1_000, Trust::Fresh));
}

#[test]
fn a_real_jump_counts_within_two_seconds_if_it_is_sent_again_by_then() {
    for (price, every_ms) in [(500, 50), (740, 1_000), (1_260, 1_900), (10_000, 1_950)] {
        let mut feeds = Feeds::new(1);
        for ms in (0..2_000).step_by(50) {
            if ms % every_ms == 0 {
                feeds.send(0, price);
            }
            assert!(ms > 1_000 || feeds.mark() == (1_000, Trust::Jumping));
            feeds.wait(50);
        }
        assert_eq!(feeds.mark(), (price, Trust::Fresh));
    }
    assert_eq!(Feeds::new(1).send(0, 750), (750, Trust::Fresh));
}

#[test]
fn the_expiry_of_other_votes_confirms_no_jump() {
    let marks = [Rules(5), Rules::NEWEST].map(|rules| {
        let mut feeds = Feeds::under(rules, 3);
        for key in 0..3 {
            feeds.send(key, 100);
            feeds.wait(100);
        }
        feeds.wait(7_000).0
    });
    assert_eq!(marks, [100, 1_000]);
}

#[test]
fn only_a_later_price_confirms_a_jump() {
    for keys in 1..=5 {
        let [second, newest] = since_2(|rules| {
            // Most keys slip once and fall silent. The others go on with the true price.
            let (mut feeds, slipping) = (Feeds::under(rules, keys), keys / 2 + 1);
            (0..slipping).chain(0..slipping).for_each(|key| _ = feeds.send(key, 100));
            let others: Vec<_> = (slipping..keys).map(|key| (key, 1_000)).collect();
            for _ in 0..3 {
                feeds.wait(1_000);
                others.iter().for_each(|&(key, price)| _ = feeds.send(key, price));
            }
            (feeds.mark().0, feeds.hold(&others).0)
        });
        assert_eq!((second.0, newest), (100, (1_000, 1_000)), "{keys} keys");
    }
}

#[test]
fn a_crash_that_keeps_falling_gets_through_and_liquidates() {
    for (percent_kept, every_ms) in [(60, 1_000), (70, 500), (85, 1_000), (95, 100), (90, 50)] {
        let mut feeds = Feeds(Desk::guarded(Rules::NEWEST, &[1_000_000], &[290_000, RICH]));
        feeds.0.script("2 sell 1@1000000\n 1 buy 1@1000000");
        let mut price = 700_000;
        for _ in 0..2_000 / every_ms {
            feeds.send(0, price);
            feeds.wait(every_ms);
            price = price * percent_kept / 100;
        }
        assert!(feeds.mark().0 <= 700_000);
        assert_eq!(feeds.0.open_interest(), 0, "keeping {percent_kept}% every {every_ms} ms");
    }
}

#[test]
fn a_slip_cannot_ride_on_a_real_jump() {
    let mut feeds = Feeds::new(1);
    feeds.send(0, 700);
    feeds.wait(1_400);
    feeds.send(0, 70);
    assert_eq!(feeds.wait(500), (700, Trust::Jumping));
    assert_eq!(feeds.send(0, 700), (700, Trust::Fresh));
}

#[test]
fn a_jump_in_small_quick_steps_is_still_a_jump() {
    for (start_ms, pause_ms) in [(0, 0), (0, 100), (850, 100), (700, 250)] {
        let mut feeds = Feeds::new(1);
        feeds.wait(start_ms);
        for price in [900, 810, 730, 660, 600] {
            feeds.send(0, price);
            feeds.wait(pause_ms);
        }
        assert_eq!(feeds.mark(), (810, Trust::Jumping), "from {start_ms} ms, every {pause_ms}");
    }
}

#[test]
fn an_outage_does_not_make_a_slip_stand() {
    let mut feeds = Feeds::new(1);
    feeds.send(0, 100);
    feeds.0.close(3_000);
    assert_eq!(feeds.send(0, 1_000), (1_000, Trust::Fresh));
}
