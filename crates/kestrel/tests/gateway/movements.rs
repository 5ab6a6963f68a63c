//! Settling from another process, and what older clients see of references.

use crate::venue::*;
use anyhow::Result;
use futures_util::future::try_join_all;
use kestrel_client::Notice;
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::{client_wire::*, *};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

fn movement(reference: &str, funds: Funds) -> Movement {
    Movement { reference: reference.parse().unwrap(), funds }
}

#[tokio::test]
async fn of_many_clients_that_race_with_one_reference_through_a_leader_kill_one_moves_money()
-> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let (account, amount) = (venue.open_account().await?.account, Atoms(5));
    let before = venue.operator.account(account).await?.collateral;
    let key = KeyFile::load(&venue.cluster.config().operator_key())?;
    let clients = try_join_all((0..8).map(|n| venue.client(Some(&key), Some(1 + n % 2)))).await?;
    let wire = movement("wire", Funds::Deposit { account, amount });
    let race = clients.into_iter().map(|client| {
        let wire = wire.clone();
        tokio::spawn(async move {
            loop {
                match client.move_money(wire.clone()).await {
                    Err(kestrel_client::ClientError::Refused(Refusal::NoMajority)) => {}
                    answer => return answer,
                }
            }
        })
    });
    let race = try_join_all(Vec::from_iter(race));
    let leader = venue.cluster.leader().await?;
    venue.cluster.kill(NodeName::Replica(leader));
    let answers = race.await?.into_iter().collect::<Result<Vec<_>, _>>()?;

    let first = Vec::from_iter(answers.iter().filter(|it| !it.repeat).cloned());
    let reader = venue.client(Some(&key), None).await?;
    assert_eq!(first, Vec::from_iter(reader.movement(AccountId::VENUE, wire.reference).await?));
    assert_eq!(reader.account(account).await?.collateral, before + amount);
    Ok(())
}

#[tokio::test]
async fn another_process_gets_the_first_answer_even_once_the_session_is_forgotten() -> Result<()> {
    let venue = Venue::start(&[]).await?;
    let key = venue.open_account().await?;
    let (ran, unsent) =
        (venue.client(Some(&key), None).await?, venue.client(Some(&key), None).await?);
    let ops = [Op::Withdraw(Atoms(1).into())];
    let first = ran.request(ops.to_vec()).await?;
    // A key remembers 128 sessions.
    for _ in 0..3 {
        let others = try_join_all((0..50).map(|_| venue.client(Some(&key), None))).await?;
        try_join_all(others.iter().map(|it| it.cancel(ClientOrderId(1)))).await?;
    }
    let later = venue.client(Some(&key), None).await?;
    assert_eq!(later.resend(ran.first_session(), &ops, None).wait().await?, first);
    let never = later.resend(unsent.first_session(), &ops, None).wait().await;
    assert_eq!(never, Err(kestrel_client::ClientError::Refused(Refusal::Superseded)));
    Ok(())
}

#[tokio::test]
async fn a_client_of_protocol_1_follows_a_stream_with_references_and_meets_nothing_new()
-> Result<()> {
    let venue = Venue::start(&[]).await?;
    let key = venue.open_account().await?;
    let (owner, account) = (venue.client(Some(&key), None).await?, key.account);
    let move_in_and_out = async |name| {
        venue
            .operator
            .move_money(movement(name, Funds::Deposit { account, amount: Atoms(5) }))
            .await?;
        owner.move_money(movement(name, Funds::Withdraw(Atoms(3)))).await?;
        assert!(owner.move_money(movement(name, Funds::Withdraw(Atoms(4)))).await.is_err());
        anyhow::Ok(())
    };
    move_in_and_out("before").await?;

    let (mut old, mut socket) = (session(&key, Updates::After(UpdateSeq(1))), venue.dial(1).await?);
    let mut hello = [0; 256];
    while old.output().is_empty() {
        let count = socket.read(&mut hello).await?;
        old.receive(&hello[..count], drop)?;
    }
    let mut logon = codec::decode(&old.output()[frame::HEADER_BYTES..])?;
    let ToGateway::Logon { version, .. } = &mut logon else { panic!("{logon:?}") };
    *version = 1;
    let mut bytes = Vec::new();
    frame::put(&logon, &mut bytes);
    socket.write_all(&bytes).await?;
    old.wrote(old.output().len());

    let transfer = |amount, reason| Event::Transfer { amount: Atoms(amount).into(), reason };
    let expected = [
        vec![transfer(5, TransferReason::Deposit)],
        vec![Event::Done],
        vec![Event::Done, transfer(-3, TransferReason::Withdrawal)],
        vec![Event::Rejected { client_id: None, reason: Reject::AlreadyInUse }],
    ];
    // First from history, and then live.
    for next in ["during", "after"] {
        let mut updates = Vec::new();
        pump(&mut old, &mut socket, |notice| {
            if let Notice::Item { item: StreamItem::Update(update), .. } = notice {
                updates.push(update.events.into_vec());
            }
            updates.len() == expected.len()
        })
        .await?;
        assert_eq!(updates, expected);
        move_in_and_out(next).await?;
    }
    Ok(())
}
