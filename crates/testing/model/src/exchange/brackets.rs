//! Entries with exits of their own, as `docs/traders/rules.md` gives them.

use super::*;

const STAKE_BRACKETS_MAX: usize = 128;
pub const LARGEST: i128 = (1 << 36) - 1;

/// A bracket, and what its entry has opened.
pub type Tied = (Bracket, i128);

impl Exchange {
    fn live_in(&self, who: AccountId, market: MarketId, id: ClientOrderId) -> Option<Live> {
        self.find(who, &OrderRef::Id(id)).filter(|it| it.order.market == market)
    }

    fn brackets_in(&self, who: AccountId, market: MarketId) -> Vec<Tied> {
        self.brackets.get(&(who, market)).cloned().unwrap_or_default()
    }

    fn bracket_of(&self, Live { owner, order, .. }: Live) -> Option<Tied> {
        let all = self.brackets_in(owner, order.market);
        all.into_iter().find(|it| it.0.exits().any(|id| id == order.client_id))
    }

    pub(super) fn open_for(&self, exit: Live) -> Option<i128> {
        self.bracket_of(exit).map(|(_, open)| open)
    }

    /// What a stop for the whole position has to close, if it is one.
    pub(super) fn whole_for(&self, stop: Live) -> Option<i128> {
        (stop.order.reduce_only && stop.lots() == LARGEST).then(|| self.left_to_close(stop))
    }

    fn left_to_close(&self, exit: Live) -> i128 {
        let position = self.stake(exit.owner, exit.order.market).closable(exit.order.side);
        position.min(self.open_for(exit).unwrap_or(position))
    }

    pub(super) fn raise_after_a_part(&mut self, stop: Live) {
        let Some(stop) = self.as_it_is(&stop) else { return };
        let Order { client_id, market, price, .. } = stop.order;
        let lots = Lots(self.left_to_close(stop).min(LARGEST) as u64);
        if lots != stop.order.lots {
            self.resize(stop, lots);
            self.tell(
                stop.owner,
                Event::Replaced { client_id, market, order_id: stop.id, price, lots },
            );
            self.tell_filled(stop, None);
        }
    }

    /// Comes before a wallet's cancel that is followed by a numbered place.
    pub fn bequeath(&mut self, who: AccountId, name: &OrderRef, heir: Order) {
        let is_taken = self.find(who, &OrderRef::Id(heir.client_id)).is_some()
            || self.is_in_a_bracket(who, heir.market, heir.client_id);
        if let Some(old) = self.find(who, name).filter(|it| it.doomed().is_none() && !is_taken)
            && (old.order.market, old.order.side) == (heir.market, heir.side)
        {
            self.rename_in_brackets(old, heir.client_id);
        }
    }

    pub(super) fn has_live_entry(&self, exit: Live) -> bool {
        self.bracket_of(exit)
            .is_some_and(|(it, _)| self.live_in(exit.owner, it.market, it.entry).is_some())
    }

    pub(super) fn tie(&mut self, who: AccountId, new: Bracket) -> Result<(), Reject> {
        self.check_market(new.market)?;
        let all = [self.brackets_in(who, new.market), vec![(new, 0)]].concat();
        let uses = |id| all.iter().flat_map(|it| it.0.ids()).filter(|it| *it == id).count();
        need(
            new.ids().all(|id| uses(id) == 1 && self.find(who, &OrderRef::Id(id)).is_none()),
            Reject::DuplicateClientId,
        )?;
        need(all.len() <= STAKE_BRACKETS_MAX, Reject::OpenOrderLimit)?;
        self.brackets.insert((who, new.market), all);
        Ok(())
    }

    pub(super) fn is_in_a_bracket(
        &self,
        who: AccountId,
        market: MarketId,
        id: ClientOrderId,
    ) -> bool {
        self.brackets_in(who, market).iter().any(|it| it.0.ids().any(|own| own == id))
    }

    pub(super) fn rename_in_brackets(&mut self, old: Live, new: ClientOrderId) {
        let all = self.brackets.get_mut(&(old.owner, old.order.market)).into_iter().flatten();
        all.flat_map(|it| it.0.ids_mut())
            .filter(|id| **id == old.order.client_id)
            .for_each(|id| *id = new);
    }

    pub(super) fn count_in_brackets(&mut self, who: AccountId, fill: &Fill) {
        let (stake, lots) = (self.stake(who, fill.market), i128::from(fill.lots.0));
        for (bracket, open) in self.brackets.get_mut(&(who, fill.market)).into_iter().flatten() {
            if fill.client_id == Some(bracket.entry) {
                *open += lots;
            } else if bracket.exits().any(|id| fill.client_id == Some(id)) {
                *open -= lots.min(*open);
            }
            *open = stake.closable(bracket.side.opposite()).min(*open);
        }
        for (bracket, _) in self.brackets_in(who, fill.market).into_iter().filter(|it| it.1 == 0) {
            for exit in
                Vec::from_iter(bracket.exits().filter_map(|id| self.live_in(who, fill.market, id)))
            {
                self.missed_orders.remove(&exit.id);
            }
        }
    }

    fn remove_from_bracket(&mut self, who: AccountId, market: MarketId, id: ClientOrderId) {
        self.live_in(who, market, id).inspect(|it| self.remove(*it, RemoveReason::Bracket));
    }

    pub(super) fn falls_asleep(&mut self, exit: Live) -> bool {
        let sleeps = self.bracket_of(exit).is_some_and(|(_, open)| open == 0);
        if sleeps {
            self.account_mut(exit.owner)
                .orders
                .insert(exit.name(), Live { is_due: false, is_asleep: true, ..exit });
        }
        sleeps
    }

    /// Makes a trigger that is about to fire no larger than what it is to close.
    pub(super) fn cut_to_size(&mut self, exit: Live) -> Live {
        let (who, Order { client_id, market, price, lots, .. }) = (exit.owner, exit.order);
        let most = match self.bracket_of(exit) {
            Some((bracket, open)) => {
                self.remove_from_bracket(who, market, bracket.entry);
                open
            }
            None => self.whole_for(exit).unwrap_or(0),
        };
        if (1..lots.0.into()).contains(&most) {
            let lots = Lots(most as u64);
            self.resize(exit, lots);
            self.tell(who, Event::Replaced { client_id, market, order_id: exit.id, price, lots });
        }
        self.as_it_is(&exit).expect("it is still live")
    }

    pub(super) fn review_brackets(&mut self) {
        for ((who, market), mut all) in self.brackets.clone() {
            all.retain(|(bracket, open)| {
                for id in bracket.exits() {
                    let Some(exit) = self.live_in(who, market, id) else { continue };
                    if *open > 0 {
                        self.account_mut(who)
                            .orders
                            .insert(exit.name(), Live { is_asleep: false, ..exit });
                    } else if self.live_in(who, market, bracket.entry).is_none() {
                        self.remove(exit, RemoveReason::Bracket);
                    }
                }
                bracket.exits().any(|id| self.live_in(who, market, id).is_some())
            });
            self.brackets.insert((who, market), all);
            self.clear_leftovers();
        }
        self.brackets.retain(|_, all| !all.is_empty());
    }
}
