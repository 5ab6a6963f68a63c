//! What a wallet signs for a program that it owns or trusts. See `docs/programs/reference.md`.

use super::action::{OrderName, lots_of};
use super::making::{CancelAllWire, ProtectWire};
use crate::error::Result;
use crate::{hex_text::HexBytes, venue::Venue};
use kestrel_types::{decimal::Scale, *};
use serde::Deserialize;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase", deny_unknown_fields)]
pub enum ManageWire {
    Cancel(OrderName),
    CancelAll(CancelAllWire),
    ScheduleCancel(Option<Millis>),
    Protect(ProtectWire),
    Pause,
    Resume,
    HandOver(AccountId),
    GiveUp,
    SetDelayMs(Millis),
    Announce {
        code: HexBytes,
        #[serde(default)]
        input: HexBytes,
        gas_limit: Gas,
        late_gas_limit: Gas,
    },
    CallOff,
}

impl ManageWire {
    pub fn into_action(self) -> Result<Manage> {
        Ok(match self {
            Self::Cancel(name) => Manage::Cancel(name.into()),
            Self::CancelAll(wire) => Manage::CancelAll { market: wire.asset },
            Self::ScheduleCancel(at) => Manage::SetDeadMan { at },
            Self::Protect(wire) => Manage::like(wire.into_op()?).expect("an owner can protect"),
            Self::Pause => Manage::Pause,
            Self::Resume => Manage::Resume,
            Self::HandOver(heir) => Manage::HandOver(Some(heir)),
            Self::GiveUp => Manage::HandOver(None),
            Self::SetDelayMs(delay) => Manage::SetDelay(delay),
            Self::Announce { code, input, gas_limit, late_gas_limit } => {
                Manage::Announce(Upgrade {
                    code: code.0.into(),
                    input: input.0.into(),
                    gas_limit,
                    late_gas_limit,
                })
            }
            Self::CallOff => Manage::CallOff,
        })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GrantWire {
    program: AccountId,
    until: Millis,
    spend: Option<String>,
    band: Option<String>,
    #[serde(default)]
    assets: Vec<SizesWire>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SizesWire {
    asset: MarketId,
    buy: Option<String>,
    sell: Option<String>,
}

fn or_zero(text: &Option<String>) -> &str {
    text.as_deref().unwrap_or("0")
}

impl GrantWire {
    pub async fn into_op(mut self, venue: &Venue) -> Result<Op> {
        self.assets.sort_by_key(|it| it.asset);
        let listed = venue.listings(self.assets.iter().map(|it| it.asset)).await?;
        let lots = |wire: &SizesWire| {
            let spec = &listed.get(wire.asset)?.spec;
            let [buy, sell] = [&wire.buy, &wire.sell].map(|size| lots_of(spec, or_zero(size)));
            Ok(GrantedLots { market: wire.asset, buy: buy?, sell: sell? })
        };
        let grant = LastingGrant {
            until: self.until,
            spend: Atoms(Scale::MONEY.parse(or_zero(&self.spend))?),
            band: Ppm(Scale::RATE.parse(or_zero(&self.band))?),
            markets: self.assets.iter().map(lots).collect::<Result<_>>()?,
        };
        Ok(Op::Grant { program: self.program, grant: Some(grant.into()) })
    }
}
