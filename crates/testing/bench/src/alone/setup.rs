//! Brings a machine to a scenario's time zero, as the lead does with a cluster.

use super::traffic::{Outgoing, Traffic};
use super::{Args, run_calls, run_close};
use crate::pledges::PLEDGES_QUEUED_MAX;
use crate::programs::{Deployment, Programs};
use crate::roster::{AMPLE, Roster};
use crate::workload::{Holder, Maker, Workload};
use anyhow::{Result, bail};
use kestrel_machine::Machine;
use kestrel_net::KeyFile;
use kestrel_types::*;

/// Few enough for every bound on a block's work.
const BLOCK_BYTES: usize = 400 << 10;

struct Setup<'a> {
    machine: &'a mut Machine,
    outgoing: Outgoing,
    receipts: Vec<Receipt>,
    /// Sent at each boundary, if they would otherwise go stale.
    prices: Option<Op>,
}

impl<'a> Traffic<'a> {
    pub fn set_up(machine: &mut Machine, workload: &'a Workload, args: &Args) -> Result<Self> {
        let [operator, oracle] = [0, 1].map(|it| KeyFile::new(AccountId::VENUE, [it; 32]));
        let keys = [(&operator, Role::Operator), (&oracle, Role::Oracle)];
        let keys = keys.map(|(file, role)| KeyGrant { key: file.public(), role }).into();
        machine.apply(&Entry::Genesis(Genesis { keys, time: Millis::ZERO }));
        machine.apply(&Entry::Activate(Rules(args.rules).check()?));
        let (outgoing, receipts, prices) = Default::default();
        let mut setup = Setup { machine, outgoing, receipts, prices };
        setup.outgoing.signs = args.signed;
        setup.close();
        let roster = Roster::with_key(workload, &operator);
        setup.open_accounts(workload, &roster, args.sub_accounts);
        setup.administer(workload.own_terms(&roster));
        let can_go_stale = workload.scenario.quiet_markets > 0;
        setup.prices = can_go_stale.then(|| Op::SetPrices(workload.oracle_prices(0.0)));
        let makers = setup.preload(workload, &roster);
        let programs = setup.deploy(workload, &roster, Programs::at_speed(args.spins_per_us))?;
        Ok(Self { workload, roster, programs, makers, outgoing: setup.outgoing })
    }
}

impl Setup<'_> {
    fn close(&mut self) {
        self.machine.apply(&Entry::Requests(self.outgoing.packer.take()));
        run_close(self.machine);
        while self.machine.take_output().is_some() {}
        let Some(boundary) = self.machine.open_boundary() else { return };
        run_calls(self.machine, boundary).run();
        self.prices.iter().for_each(|op| self.outgoing.push(AccountId::VENUE, [op.clone()].into()));
        while let Some(output) = self.machine.take_output() {
            for event in output.encode().updates.iter().flatten().flat_map(|it| it.events) {
                if let Event::Receipt(receipt) = event {
                    self.receipts.push(*receipt);
                }
            }
        }
    }

    fn send(&mut self, account: AccountId, ops: impl IntoIterator<Item = Op>) {
        self.outgoing.push(account, ops.into_iter().collect());
        if self.outgoing.packer.size() > BLOCK_BYTES {
            self.close();
        }
    }

    fn administer(&mut self, actions: impl IntoIterator<Item = Admin>) {
        actions.into_iter().for_each(|it| self.send(AccountId::VENUE, [Op::Admin(it.into())]));
    }

    /// Ends at a boundary with no call queued, and gives the programs that the receipts name.
    fn settle(&mut self) -> Result<Vec<AccountId>> {
        self.close();
        while self.machine.queued_calls() > 0 || self.machine.head().id.lane == Lane::Fast {
            self.close();
        }
        let named = self.receipts.drain(..).map(|receipt| match receipt.outcome {
            Ok(_) => Ok(receipt.program.unwrap_or_default()),
            Err(why) => bail!("a program could not be set up: {why}"),
        });
        named.collect()
    }

    fn open_accounts(&mut self, workload: &Workload, roster: &Roster, sub_accounts: bool) {
        self.administer(workload.openings(self.machine.rules()));
        let holders: Vec<_> =
            (0..workload.scenario.holders).map(|it| Holder::new(workload, it)).collect();
        let funds = (0..workload.senders()).map(|sender| workload.funds_of(sender));
        let funds = funds.chain(holders.iter().map(|it| it.collateral));
        let mut owners = vec![roster.owner_key()];
        owners.extend(self.outgoing.signs.then_some(PublicKey::Address([1; 20])));
        let open = |deposit| Admin::OpenAccount { owners: owners.clone(), deposit };
        for (number, amount) in (0..).zip(funds.chain([Atoms(AMPLE.0 * 100)])) {
            if sub_accounts && number % 2 == 1 && number < workload.senders() {
                self.send(roster.sender(number - 1), [Op::OpenSubAccount("second".into())]);
                self.administer([Admin::Deposit { account: roster.sender(number), amount }]);
            } else {
                self.administer([open(amount)]);
            }
        }
        // Sub-accounts get their keys at a close.
        if sub_accounts {
            self.close();
        }
        for (number, holder) in (0..).zip(&holders) {
            let open = Op::SetViewer { viewer: roster.deployer(), sees: true };
            self.send(roster.holder(number), [Op::place(holder.opening_order()), open]);
        }
    }

    fn preload(&mut self, workload: &Workload, roster: &Roster) -> Vec<Maker> {
        let ranks = 0..workload.scenario.makers;
        let mut makers: Vec<_> = ranks.map(|rank| Maker::new(workload, rank)).collect();
        let mut more = true;
        while std::mem::take(&mut more) {
            for (rank, maker) in (0..).zip(&mut makers) {
                let Some(ops) = maker.preload(workload) else { continue };
                self.send(roster.sender(rank), ops);
                more = true;
            }
        }
        makers
    }

    fn deploy(&mut self, workload: &Workload, roster: &Roster, new: Programs) -> Result<Programs> {
        let mut deployment =
            Deployment::new(new, workload, roster.deployer(), self.machine.rules());
        deployment.reservation().into_iter().for_each(|op| self.send(roster.deployer(), [op]));
        let mut named = Vec::new();
        while let calls = deployment.next_round(named)
            && !calls.is_empty()
        {
            self.send(roster.deployer(), calls.into_iter().map(|it| Op::Call(it.into())));
            named = self.settle()?;
        }
        self.administer(deployment.margins());
        self.settle()?;
        for round in deployment.programs.vault_openings(workload) {
            self.send(roster.deployer(), round);
            self.settle()?;
        }
        for wave in Vec::from_iter(workload.pledgers()).chunks(PLEDGES_QUEUED_MAX as usize) {
            for &(sender, instance) in wave {
                let calls = deployment.programs.pledge(workload, instance);
                self.send(roster.sender(sender), calls.map(|call| Op::Call(call.into())));
            }
            self.settle()?;
        }
        Ok(deployment.programs)
    }
}
