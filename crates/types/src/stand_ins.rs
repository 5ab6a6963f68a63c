//! The nearest event or reason that every reader knows, which is what version 4 of the protocol had.
//!
//! No match here has a wildcard over a type that may grow, so a new variant cannot be missed.

use crate::*;

/// What a reader that knows only the events of version 4 gets for an event.
pub(crate) enum StandIn {
    /// The event itself.
    Itself,
    /// The nearest event that it knows. An operation's result needs one, if only [`Event::Done`].
    Other(Event),
    /// Nothing.
    None,
}

impl StandIn {
    /// The event that `with` makes of `nearest`, unless that is the `part` itself.
    #[inline]
    fn unless_same<T: PartialEq>(part: T, nearest: T, with: impl FnOnce(T) -> Event) -> Self {
        if nearest == part { Self::Itself } else { Self::Other(with(nearest)) }
    }
}

impl Event {
    /// Stand-ins are stored with their events, so a released one cannot change.
    #[inline]
    pub(crate) fn stand_in(&self) -> StandIn {
        match *self {
            Self::Placed { .. }
            | Self::Cancelled { .. }
            | Self::Replaced { .. }
            | Self::Gone(_)
            | Self::Done
            | Self::Queued { .. }
            | Self::KeyAdded(_)
            | Self::KeyRevoked(_)
            | Self::AccountOpened(_)
            | Self::MarketListed(_)
            | Self::Triggered { .. }
            | Self::Balance(_)
            | Self::Marked(_)
            | Self::Custody(_)
            | Self::Quoted { .. }
            | Self::Frozen { .. }
            | Self::Lineup(_) => StandIn::Itself,
            Self::Rejected { client_id, reason } => {
                StandIn::unless_same(reason, reason.nearest(), |reason| Self::Rejected {
                    client_id,
                    reason,
                })
            }
            Self::Declined { order, ref extras, reason } => {
                StandIn::unless_same(reason, reason.nearest(), |reason| Self::Declined {
                    order,
                    extras: extras.clone(),
                    reason,
                })
            }
            Self::Removed { client_id, market, lots, reason } => {
                StandIn::unless_same(reason, reason.nearest(), |reason| Self::Removed {
                    client_id,
                    market,
                    lots,
                    reason,
                })
            }
            Self::Transfer { ref amount, reason } => {
                StandIn::unless_same(reason, reason.nearest(), |reason| Self::Transfer {
                    amount: amount.clone(),
                    reason,
                })
            }
            Self::Filled(ref fill) => {
                StandIn::unless_same(fill.kind, fill.kind.nearest(), |kind| {
                    Self::Filled(Box::new(Fill { kind, ..**fill }))
                })
            }
            Self::Receipt(ref receipt) => match receipt.nearest() {
                Some(nearest) => StandIn::Other(Self::Receipt(Box::new(nearest))),
                None => StandIn::Itself,
            },
            Self::Proposed(_) => {
                StandIn::Other(Self::Rejected { client_id: None, reason: Reject::NotPermitted })
            }
            Self::Approved(_) => StandIn::None,
            Self::Administered(ref admin) => {
                let is_known = Rules::needed_for(&[Op::Admin(admin.clone())]) <= Rules(4);
                if is_known { StandIn::Itself } else { StandIn::None }
            }
            Self::Memo(ref memo) => match **memo {
                Memo::Viewer { .. } | Memo::Ahead { .. } | Memo::Revoked { .. } => StandIn::Itself,
                Memo::Permit { .. }
                | Memo::AgentEnd { .. }
                | Memo::SubAccount { .. }
                | Memo::FirmLimits { .. } => StandIn::None,
            },
            Self::ProgramChanged(_) | Self::Recovery(_) | Self::Closing(_) => StandIn::None,
            Self::Moved(ref moved) if moved.movement.funds.needs_reference() => StandIn::None,
            Self::Moved(_) => StandIn::Itself,
            Self::CustodyStep(_) | Self::Unrecovered(_) => StandIn::None,
            Self::Unknown(_) | Self::FilledSoFar(_) => StandIn::None,
            Self::Held { .. } | Self::Turn(_) => StandIn::None,
            Self::Named(_) => StandIn::Other(Self::Done),
        }
    }
}

impl Reject {
    #[inline]
    fn nearest(self) -> Self {
        use Reject::*;
        match self {
            Expired | NotPermitted | UnknownMarket | UnknownAccount | UnknownProgram
            | UnknownKey | MarketNotOpen | PriceOutOfRange | SizeOutOfRange | AmountOutOfRange
            | LeverageOutOfRange | TimeOutOfRange | SettingOutOfRange | DuplicateClientId
            | AlreadyInUse | WouldCross | CannotFill | WouldIncrease | MarginShort | CashShort
            | PositionLimit | OpenOrderLimit | RateLimit | TableFull | MarginMode | StalePrice
            | NotLiquidatable | LastKey | GasOutOfRange | TooLarge | QueueFull | ReferenceInUse
            | UnknownCall | LiquidationsPending | Frozen | MemoryFull => self,
            TooManySmallWithdrawals => self,
            UnknownOrder | Upgrading | NotUpgradable => NotPermitted,
            VenueInDebt => MarginShort,
            NeedsSecondKey | UnknownProposal => NotPermitted,
            NeedsSafeguards | KeyTooNew | NoRecovery => NotPermitted,
            TiedToProgram | AccountClosed => NotPermitted,
            TooManyMatches => CannotFill,
            WithdrawalsHeld => NotPermitted,
            OwesWithdrawal => MarginShort,
            NeedsDestination | NotTwoStep | NotPending | UnknownDeposit => NotPermitted,
            AccountRestricted | Blocked | MarketNotAllowed => NotPermitted,
            OrderTooLarge => SizeOutOfRange,
            TooManyTransfers => RateLimit,
        }
    }
}

impl RemoveReason {
    #[inline]
    fn nearest(self) -> Self {
        use RemoveReason::*;
        match self {
            Unfilled | CancelAll | SelfTrade | MarginShort | ReduceOnly | DeadMan | Liquidation
            | MarketSettled | WorkLimit | PriceBand | StalePrice | LossLimit | Protection
            | Disconnected => self,
            Operator | Bracket | Superseded | Firm => CancelAll,
            Rejected(Reject::WouldIncrease) => ReduceOnly,
            Rejected(_) => Unfilled,
        }
    }
}

impl TransferReason {
    #[inline]
    fn nearest(self) -> Self {
        use TransferReason::*;
        match self {
            Deposit | Withdrawal | Funding(_) | Insurance | Program(_) | Gas => self,
            FundingPaid { .. } | LiquidationFee(_) | LiquidationReward(_) => self,
            // A custody system would pay a `Withdrawal`.
            WithdrawalRequested | WithdrawalVoided | DepositReversed | Transfer(_)
            | SubAccount(_) => Program(AccountId::VENUE),
        }
    }
}

impl FillKind {
    #[inline]
    fn nearest(self) -> Self {
        use FillKind::*;
        match self {
            Maker | Taker | Liquidated | Deleveraged | Settled | Takeover => self,
            TakenOver => Liquidated,
        }
    }
}

impl Revert {
    /// None if version 4 has this one.
    fn nearest(&self) -> Option<Self> {
        use Revert::*;
        match self {
            Aborted(_) | Trapped(_) | OutOfGas | OutOfLateGas | BadProgram(_) | Expired
            | Paused => None,
            Refused(reason) => (reason.nearest() != *reason).then(|| Refused(reason.nearest())),
        }
    }
}

impl Receipt {
    /// None if version 4 has all that is in this one.
    fn nearest(&self) -> Option<Self> {
        let revert = self.outcome.as_ref().err().and_then(Revert::nearest);
        if revert.is_none() && self.fills.iter().all(|(_, it)| it.kind.nearest() == it.kind) {
            return None;
        }
        let mut nearest = self.clone();
        nearest.outcome = revert.map_or(nearest.outcome, Err);
        nearest.fills.iter_mut().for_each(|(_, fill)| fill.kind = fill.kind.nearest());
        Some(nearest)
    }
}
