//! A client that lacks an event gets a stand-in that every client knows.

use kestrel_types::codec::{decode, encode};
use kestrel_types::*;

/// The event as a reader gets it that can open no envelope's first part.
fn stand_in(event: &Event) -> Event {
    match decode::<(u8, Vec<u8>, Option<Vec<u8>>)>(&encode(event)) {
        Ok((26, _, stand_in)) => decode(&stand_in.unwrap()).unwrap(),
        _ => event.clone(),
    }
}

/// Every value of an enum without fields.
fn all<T: serde::de::DeserializeOwned>() -> impl Iterator<Item = T> {
    (0..).map_while(|tag| decode(&[tag]).ok())
}

#[test]
fn no_stand_in_has_a_reason_or_a_kind_of_fill_that_a_client_may_lack() {
    // How many of each 0.4.0 had.
    let (rejects, removals, kinds) = (37, 14, 6);
    let (client_id, market, lots) = (ClientOrderId(1), MarketId(0), Lots(1));
    let fill = |kind| Fill { kind, ..decode(&[0; 11]).unwrap() };
    let receipt = |reason| Receipt {
        outcome: Err(Revert::Refused(reason)),
        fills: all().map(|kind| (AccountId(1), fill(kind))).collect(),
        ..decode(&[0; 11]).unwrap()
    };
    let events = Vec::from_iter(
        (all().map(|reason| Event::Removed { client_id, market, lots, reason }))
            .chain(all().map(|reason| Event::Rejected { client_id: None, reason }))
            .chain(all().map(|reason| Event::Receipt(receipt(reason).into())))
            .chain(all().map(|kind| Event::Filled(fill(kind).into()))),
    );
    for event in events.iter().map(stand_in) {
        let is_known = match &event {
            Event::Removed { reason, .. } => encode(reason)[0] < removals,
            Event::Rejected { reason, .. } => encode(reason)[0] < rejects,
            Event::Filled(fill) => encode(&fill.kind)[0] < kinds,
            Event::Receipt(it) => {
                matches!(it.outcome, Err(Revert::Refused(it)) if encode(&it)[0] < rejects)
                    && it.fills.iter().all(|(_, fill)| encode(&fill.kind)[0] < kinds)
            }
            _ => false,
        };
        assert!(is_known, "{event:?}");
    }
}
