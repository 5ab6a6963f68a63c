//! Which gateway a client uses, without sockets or clocks.
//!
//! Each client has a home. Those that a gateway loses spread over all the others, and come back
//! once it serves again. Otherwise restarts in turn would heap them on the last gateway.
//!
//! A gateway in a dark site refuses no connection. So a client that seeks one does not wait for a
//! dial to fail: it soon adds another, in another site, and takes the first that greets it.

#[cfg(test)]
mod tests;

use kestrel_net::GatewayConfig;
use std::time::{Duration, Instant};

/// How often a client that is away tries its home. All are back this soon after it serves.
pub const RETURN_WITHIN: Duration = Duration::from_secs(4);
/// The next dial waits this long for each that is under way, so that gateways which are only slow
/// get few more.
pub const STAGGER: Duration = Duration::from_millis(250);
/// A dial that has brought no greeting by then has failed.
pub const GREETING_WITHIN: Duration = Duration::from_secs(4);
/// A gateway that has failed is left alone for a random time below this.
const REST_MAX: Duration = Duration::from_millis(200);
/// A home that fails a client this soon after its return is left alone for twice as long.
const SHORT_STAY: Duration = Duration::from_secs(4);
const DOUBLINGS_MAX: u32 = 4;

/// Which gateways may go dark together: those of one site, or of one host if they name no site.
#[derive(Clone, Debug)]
pub struct Sites(Vec<usize>);

impl Sites {
    /// For these gateways, which are numbered from 0.
    pub fn of<'a>(gateways: impl IntoIterator<Item = &'a GatewayConfig>) -> Self {
        let names = gateways.into_iter().map(|it| it.site.as_ref().ok_or(&it.address.host));
        let names = Vec::from_iter(names);
        Self(names.iter().map(|name| names.iter().take_while(|it| *it != name).count()).collect())
    }

    /// An empty list counts as one gateway, whose dial fails.
    pub(crate) fn gateway_count(&self) -> usize {
        self.0.len().max(1)
    }
}

/// What a client has tried at one gateway since its last logon.
#[derive(Clone, Copy, Debug, Default)]
struct Attempts {
    is_dialling: bool,
    failures: u32,
    rests_until: Option<Instant>,
}

/// One client's way among the gateways.
///
/// While it [is seeking](Self::is_seeking), dial what [`Self::next_dial`] names, and report each
/// dial as [`Self::missed`] or [`Self::greeted`]. Keep the other dials until the logon succeeds, since the
/// first gateway to greet may be one that cannot serve.
#[derive(Clone, Debug, Default)]
pub struct Itinerary {
    home: usize,
    current: usize,
    is_seeking: bool,
    /// Whether it seeks although it is still connected.
    is_current_silent: bool,
    /// Whether the next dial is to the current gateway.
    dials_current: bool,
    dial_at: Option<Instant>,
    /// By gateway.
    attempts: Vec<Attempts>,
    scout_at: Option<Instant>,
    returned_at: Option<Instant>,
    short_stays: u32,
}

impl Itinerary {
    /// Seeks a gateway, at home first.
    pub fn new(home: usize, now: Instant) -> Self {
        let mut this = Self { home, current: home, ..Self::default() };
        this.dial_again(now);
        this
    }

    /// The gateway to go back to.
    pub fn home(&self) -> usize {
        self.home
    }

    /// Takes another home, which counts from the next logon that is noted.
    pub fn set_home(&mut self, home: usize) {
        self.home = home;
    }

    /// The gateway of the present connection, or of the last.
    pub fn current(&self) -> usize {
        self.current
    }

    /// Whether it would take a gateway that greets it.
    pub fn is_seeking(&self) -> bool {
        self.is_seeking
    }

    /// Whether every gateway has failed since the last logon.
    pub fn has_tried_all(&self, sites: &Sites) -> bool {
        self.attempts.iter().take_while(|it| it.failures > 0).count() >= sites.gateway_count()
    }

    /// When to ask for the next dial.
    pub fn dial_at(&self) -> Option<Instant> {
        self.dial_at.filter(|_| self.is_seeking)
    }

    /// The gateway to dial now, if any.
    pub fn next_dial(&mut self, sites: &Sites, now: Instant) -> Option<usize> {
        self.dial_at().filter(|at| *at <= now)?;
        let count = sites.gateway_count();
        self.attempts.resize(count, Attempts::default());
        let gateway = match std::mem::take(&mut self.dials_current) {
            true => self.current % count,
            false => self.choose(sites, now)?,
        };
        self.attempts[gateway].is_dialling = true;
        let under_way = self.attempts.iter().filter(|it| it.is_dialling).count();
        self.dial_at = Some(now + STAGGER * under_way as u32);
        Some(gateway)
    }

    /// Prefers the site that leaves the fewest waiting. If none can be dialled, notes when one can.
    fn choose(&mut self, sites: &Sites, now: Instant) -> Option<usize> {
        let (awaited, mut free): (Vec<_>, Vec<_>) = (0..self.attempts.len()).partition(|it| {
            self.attempts[*it].is_dialling || self.is_current_silent && *it == self.current
        });
        let ready_at = |gateway: &usize| self.attempts[*gateway].rests_until.unwrap_or(now);
        self.dial_at = free.iter().map(ready_at).min();
        free.retain(|it| ready_at(it) <= now);
        free.into_iter().min_by_key(|&gateway| {
            let beside = awaited.iter().filter(|it| sites.0[**it] == sites.0[gateway]).count();
            (beside, self.attempts[gateway].failures, rand::random::<u32>())
        })
    }

    /// Notes that a dial has failed.
    pub fn missed(&mut self, gateway: usize, now: Instant) {
        let rests_until = Some(now + REST_MAX.mul_f64(rand::random()));
        let attempts = self.attempts_at(gateway);
        *attempts = Attempts { is_dialling: false, failures: attempts.failures + 1, rests_until };
        self.dial_at = Some(now);
    }

    /// Makes a gateway that has greeted the client the current one.
    pub fn greeted(&mut self, gateway: usize, now: Instant) {
        if self.is_current_silent {
            self.leave(false, now);
        }
        self.attempts_at(gateway).is_dialling = false;
        (self.current, self.is_seeking, self.dials_current) = (gateway, false, false);
    }

    fn attempts_at(&mut self, gateway: usize) -> &mut Attempts {
        self.attempts.resize(self.attempts.len().max(gateway + 1), Attempts::default());
        &mut self.attempts[gateway]
    }

    /// Notes a logon at the current gateway. The dials under way are to be dropped.
    pub fn arrive(&mut self, sites: &Sites, now: Instant) {
        self.stay();
        if self.current != self.home % sites.gateway_count() {
            // Each at its own moment: all at once they would hold each other up.
            let rest = RETURN_WITHIN * (1 << self.short_stays);
            self.scout_at = Some(now + rest.mul_f64(rand::random()));
        }
    }

    /// Seeks another gateway while the current one is silent, without giving that up yet.
    pub fn look_around(&mut self, now: Instant) {
        if !self.is_seeking {
            (self.is_seeking, self.is_current_silent, self.dial_at) = (true, true, Some(now));
        }
    }

    /// Stops seeking. The dials under way are to be dropped.
    pub fn stay(&mut self) {
        (self.is_seeking, self.is_current_silent, self.attempts) = (false, false, Vec::new());
    }

    /// Gives up the current gateway, which `is_stopping` or has failed.
    pub fn move_on(&mut self, is_stopping: bool, now: Instant) {
        self.leave(is_stopping, now);
        self.missed(self.current, now);
        self.is_seeking = true;
    }

    fn leave(&mut self, is_stopping: bool, now: Instant) {
        if let Some(at) = self.returned_at.take() {
            let was_short = !is_stopping && now < at + SHORT_STAY;
            self.short_stays = if was_short { DOUBLINGS_MAX.min(self.short_stays + 1) } else { 0 };
        }
        (self.scout_at, self.is_current_silent) = (None, false);
    }

    /// Seeks a new connection, at the current gateway first. The dials under way are to be dropped.
    pub fn dial_again(&mut self, now: Instant) {
        self.attempts.iter_mut().for_each(|it| it.is_dialling = false);
        (self.is_seeking, self.is_current_silent) = (true, false);
        (self.dials_current, self.dial_at, self.scout_at) = (true, Some(now), None);
    }

    /// When to send a [`crate::Scout`] home, if the client is logged on elsewhere.
    pub fn scout_at(&self) -> Option<Instant> {
        self.scout_at
    }

    /// Notes that a scout has left, and sets the time of the next.
    pub fn scouted(&mut self, now: Instant) {
        self.scout_at = self.scout_at.map(|_| now + RETURN_WITHIN);
    }

    /// Makes home the gateway to [dial again](Self::dial_again), since a scout found it serving.
    pub fn go_home(&mut self, now: Instant) {
        (self.current, self.returned_at) = (self.home, Some(now));
    }
}
