//! Before time zero: lists the markets, opens and funds the accounts, and deploys the programs.

use super::Lead;
use crate::link::Cue;
use crate::programs::{Deployment, Programs};
use crate::roster::AMPLE;
use crate::shard::JOIN_PATIENCE;
use crate::workload::Holder;
use anyhow::{Result, anyhow, bail, ensure};
use kestrel_types::{client_wire::Updates, *};
use std::time::{Duration, Instant};

/// How long replicas may take to execute the setup.
const LEVEL_PATIENCE: Duration = Duration::from_secs(300);

impl Lead<'_> {
    pub(super) fn set_up(&mut self, programs: Programs) -> Result<Programs> {
        self.finish_chores("waiting for the cluster to serve")?;
        if !self.wait_up_to(JOIN_PATIENCE, |lead| lead.crew.missing_parts().is_empty())? {
            bail!("parts {:?} did not join within {JOIN_PATIENCE:?}", self.crew.missing_parts());
        }
        if self.is_null {
            for cue in [Cue::Opened { rules: Rules::NEWEST, is_null: true }, Cue::Funded] {
                self.crew.cue(&cue);
                self.await_crew()?;
            }
            return Ok(programs.pretended(self.workload));
        }
        self.open_venue()?;
        let Reply::Rules(rules) = self.ask(Query::Rules)?.1 else { bail!("expected the rules") };
        self.crew.cue(&Cue::Opened { rules, is_null: false });
        let scenario = &self.workload.scenario;
        let (makers, holders, orders) =
            (scenario.makers, scenario.holders, scenario.resting_orders);
        self.say(format!(
            "connecting {makers} makers and {holders} holders, and deploying programs"
        ));
        let mut deployment =
            Deployment::new(programs, self.workload, self.roster.deployer(), rules);
        deployment.reservation().into_iter().for_each(|op| self.send_as_deployer(vec![op]));
        let mut under_way = self.deploy_round(&mut deployment, 0)?;
        self.await_crew()?;

        // Only now, so that every sender sees its stream from the first update.
        let deposits = (0..self.workload.senders()).map(|sender| Admin::Deposit {
            account: self.roster.sender(sender),
            amount: self.workload.funds_of(sender),
        });
        self.venue.administer(deposits.chain(self.workload.own_terms(self.roster)));
        self.finish_chores("funding makers")?;
        self.crew.cue(&Cue::Funded);
        self.say(format!("preloading {orders} orders"));
        while under_way > 0 {
            under_way = self.deploy_round(&mut deployment, under_way)?;
        }
        self.venue.administer(deployment.margins());
        self.finish_chores("funding programs")?;
        self.await_crew()?;
        self.open_vault_positions(&deployment.programs)?;
        if self.workload.scenario.has_secured_loans() {
            self.say("pledging vault shares");
            self.crew.cue(&Cue::Pledge(deployment.programs.clone()));
            self.await_crew()?;
        }
        self.await_level(LEVEL_PATIENCE)?;
        Ok(deployment.programs)
    }

    fn open_venue(&mut self) -> Result<()> {
        let empty = matches!(self.ask(Query::Markets)?.1, Reply::Markets(all) if all.is_empty());
        ensure!(
            empty && self.venue_info()?.1.accounts == 1,
            "the venue already has markets or accounts; a benchmark needs a newly created cluster"
        );
        let Reply::Rules(rules) = self.ask(Query::Rules)?.1 else { anyhow::bail!("no rules came") };
        let Self { workload, roster, venue, .. } = self;
        venue.administer(workload.openings(rules));
        // All alike, so that their numbers do not depend on which requests had to be retried.
        let open = Admin::OpenAccount { owners: vec![roster.owner_key()], deposit: Atoms::ZERO };
        venue.administer(std::iter::repeat_n(open, roster.deployer().0 as usize));
        self.finish_chores("opening markets and accounts")?;

        let Self { workload, roster, venue, .. } = self;
        venue.prices_due = Some(Instant::now());
        venue.desk.seat(roster.identity(roster.deployer()), Updates::FromNow);
        let holders = (0..workload.scenario.holders)
            .map(|number| (roster.holder(number), Holder::new(workload, number).collateral));
        self.finish_chores("connecting the deployer")?;
        let deposits = holders.chain([(self.roster.deployer(), Atoms(AMPLE.0 * 100))]);
        self.venue.administer(deposits.map(|(account, amount)| Admin::Deposit { account, amount }));
        self.finish_chores("funding holders")
    }

    /// Waits for the receipts of the `under_way` calls, sends the next round, and gives its size.
    fn deploy_round(&mut self, deployment: &mut Deployment, under_way: usize) -> Result<usize> {
        let calls = deployment.next_round(self.await_receipts(under_way)?);
        let count = calls.len();
        self.send_as_deployer(calls.into_iter().map(|call| Op::Call(Box::new(call))).collect());
        Ok(count)
    }

    /// Gives the programs that the deployer's next `count` receipts name. All must commit.
    pub(super) fn await_receipts(&mut self, count: usize) -> Result<Vec<AccountId>> {
        let settled = |lead: &mut Self| lead.venue.receipts.len() >= count;
        ensure!(self.wait_up_to(LEVEL_PATIENCE, settled)?, "the programs' setup did not settle");
        let named = self.venue.receipts.drain(..).map(|receipt| match receipt.outcome {
            Ok(_) => receipt.program.ok_or_else(|| anyhow!("a receipt names no program")),
            Err(why) => bail!("a program could not be set up: {why}"),
        });
        named.collect()
    }
}
