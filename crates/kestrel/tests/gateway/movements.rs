//! Settling from another process.

use crate::venue::*;
use anyhow::Result;
use futures_util::future::try_join_all;
use kestrel_client::ClientError;
use kestrel_net::{KeyFile, NodeName};
use kestrel_types::{client_wire::*, *};

fn movement(reference: &str, funds: Funds) -> Movement {
    Movement { reference: reference.parse().unwrap(), funds }
}

/// Has eight clients of the operator's send a movement each while the leader is killed. Gives a fresh one too.
async fn race(
    venue: &mut Venue,
    movement_of: impl Fn(usize) -> Movement,
) -> Result<(Patient, Vec<Result<Moved, ClientError>>)> {
    let key = KeyFile::load(&venue.cluster.config().operator_key())?;
    let clients = try_join_all((0..8).map(|n| venue.client(Some(&key), Some(1 + n % 2)))).await?;
    let race = clients.into_iter().enumerate().map(|(n, client)| {
        let movement = movement_of(n);
        tokio::spawn(async move { client.move_money(movement).await })
    });
    let race = try_join_all(Vec::from_iter(race));
    let leader = venue.cluster.leader().await?;
    venue.cluster.kill(NodeName::Replica(leader));
    let answers = race.await?;
    Ok((venue.client(Some(&key), None).await?, answers))
}

#[tokio::test]
async fn of_many_clients_that_race_with_one_reference_through_a_leader_kill_one_moves_money()
-> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let (account, amount) = (venue.open_account().await?.account, Atoms(5));
    let before = venue.operator.account(account).await?.collateral;
    let wire = movement("wire", Funds::Deposit { account, amount });
    let (reader, answers) = race(&mut venue, |_| wire.clone()).await?;
    let answers = answers.into_iter().collect::<Result<Vec<_>, _>>()?;

    let first = Vec::from_iter(answers.iter().filter(|it| !it.repeat).cloned());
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
async fn of_confirmations_and_voids_that_race_through_a_leader_kill_one_ends_the_request()
-> Result<()> {
    let mut venue = Venue::start(&[]).await?;
    let (owner, amount) = (venue.open_account().await?, Atoms(5));
    let (account, customer) = (owner.account, venue.client(Some(&owner), None).await?);
    let before = customer.account(account).await?.collateral;
    venue.operator.admin(Admin::SetTwoStepWithdrawals { on: true }).await?;
    customer
        .move_money(movement(
            "rent",
            Funds::RequestWithdrawal { amount, destination: "DE02".parse()? },
        ))
        .await?;
    let named = customer.pending_withdrawals(Some(account)).await?.remove(0).withdrawal;
    let steps = [Funds::ConfirmWithdrawal, Funds::VoidWithdrawal];
    let (reader, answers) =
        race(&mut venue, |n| movement(&format!("end-{}", n % 4), steps[n % 2](named.clone())))
            .await?;

    let first = Vec::from_iter(answers.iter().flatten().filter(|it| !it.repeat));
    let lost = answers.iter().filter(|it| **it == Err(ClientError::Rejected(Reject::NotPending)));
    assert_eq!((first.len(), lost.count()), (1, 6));
    let Movement { reference, funds } = first[0].movement.clone();
    let expected = match funds {
        Funds::VoidWithdrawal(_) => (Some(WithdrawalState::Voided(reference)), before),
        _ => (Some(WithdrawalState::Confirmed(reference)), before - amount),
    };
    let state = reader.withdrawal_request(account, named.reference).await?.map(|it| it.state);
    assert_eq!((state, reader.account(account).await?.collateral), expected);
    Ok(())
}
