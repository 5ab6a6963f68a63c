//! The `kestrel restore` command.

use crate::bucket_backup::Local;
use crate::continuous::{Continuous, Moment};
use crate::folder::{self, Kind, Owner};
use crate::later::{self, Restored};
use crate::offline::{Job, WAIT_MIN, report};
use crate::saved_records::{Backup, SavedRecords};
use crate::{
    currency,
    order_records::keep_last_orders,
    records::{beside, hosts_of},
    replica::load_threads,
    wiring::now,
};
use anyhow::{Context, Result, ensure};
use kestrel_disk::RealDisk;
use kestrel_log::Membership;
use kestrel_net::{ClusterConfig, remark};
use kestrel_records::{Abandoned, Hosts, Location, Notes, Store};
use kestrel_replica::{BackupPlace, Sighting, Verified};
use kestrel_restore::{
    Origin, Outline, Sequel, Standing, describe_deposits, describe_ending, plan,
};
use kestrel_types::{AccountId, BlockId, Boundary, HistoryId, Millis, NodeId, PastDeposit, Rules};
use std::{collections::BTreeSet, io::Write, path::PathBuf, sync::Arc};

/// Fill a replica's empty data folder from a backup, to begin a new history
#[derive(Debug, clap::Args)]
pub struct RestoreArgs {
    /// The cluster file
    #[arg(long, env = "KESTREL_CLUSTER")]
    cluster: PathBuf,
    /// The replica that will use the folder
    #[arg(long)]
    id: NodeId,
    /// The backup: a folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: Location,
    /// Where its files are on this host.
    #[arg(skip)]
    backup: PathBuf,
    /// A new or empty data folder
    #[arg(long)]
    data: PathBuf,
    /// Where the replica will keep its permanent records [default: as for `kestrel replica`]
    #[arg(long, value_name = "PLACE")]
    records: Option<Location>,
    /// The backup's records [default: where it put them]
    #[arg(long, value_name = "PLACE")]
    records_from: Option<Location>,
    /// Copy no records, since the replica will find them all in its --cold-records
    #[arg(long, conflicts_with_all = ["records", "records_from"])]
    no_records: bool,
    /// Take a continuous backup as of this time, such as 2027-01-08T14:30:00Z [default: its newest]
    #[arg(long, value_name = "TIME", value_parser = crate::continuous::parse_time)]
    #[arg(conflicts_with_all = ["boundary", "before_entry"])]
    at: Option<Millis>,
    /// Practise on a continuous backup while its venue runs. --cluster must name another cluster, whose
    /// nodes can reach neither the venue nor its stores
    #[arg(long, conflicts_with_all = ["abandoned", "records_from", "no_records"])]
    drill: bool,
    /// Leave out everything after this boundary [default: leave out nothing]
    #[arg(long)]
    boundary: Option<Boundary>,
    /// Leave out this entry and the later ones. It must be among those that may not have been committed.
    /// Should the venue have kept it, this drops acknowledged entries
    #[arg(long, value_name = "INDEX", conflicts_with = "boundary")]
    before_entry: Option<u64>,
    /// A data folder that the restore abandons, such as the one that this replica had. Withdrawals that it
    /// has paid are taken again, and keys that it has revoked stay so. May be repeated
    #[arg(long, value_name = "FOLDER")]
    abandoned: Vec<PathBuf>,
    /// Stay under the backup's rules, to go back to the last release. They carry less over, and the rest is
    /// listed [default: activate the newest, if there is anything to carry over]
    #[arg(long)]
    keep_rules: bool,
    /// Changes nothing: withdrawals are held, and it is their release that asks for this
    #[arg(long, hide = true)]
    accept_unknown: bool,
    /// Take what a damaged or partial backup has
    #[arg(long)]
    partial: bool,
}

/// Runs `kestrel restore`.
pub fn run_restore(mut args: RestoreArgs) -> Result<()> {
    let in_backup = format!("cannot restore {}", args.from);
    let (local, continuous) = args.fetch().context(in_backup.clone())?;
    args.backup = local.path().into();
    let restore = || {
        let cluster = ClusterConfig::load(&args.cluster)?;
        cluster.replica(args.id)?;
        let ((found, kind), owner) =
            (folder::finished(&args.backup)?, Owner::new(&cluster, args.id));
        ensure!(
            found.cluster == owner.cluster,
            "it is a backup of {found}, which is another cluster"
        );
        let (until, before, partial) = (args.boundary, args.before_entry, args.partial);
        let lack = currency::lack(&args.backup, WAIT_MIN)?.filter(|_| until.is_none());
        let job = Job { from: &args.backup, to: &args.data, owner, until, before, partial, lack };
        job.run(kind, |copied, verified| {
            check_voters_are_listed(&verified.end.membership, &cluster)?;
            if args.drill || args.records.is_some() {
                let (place, venue) = (args.own_records()?, &job.owner.cluster);
                let check = Store::top(&place).and_then(|it| it.check_is_free_for(venue));
                check
                    .and_then(|()| args.check_hosts(&place, &cluster, venue))
                    .with_context(|| format!("cannot keep records in {place}"))?;
            }
            if !args.no_records
                && let Some(records) = SavedRecords::of(&args.backup)?
            {
                let places = [&args.records_from, &args.records].map(Clone::clone);
                copied.lacks.extend(records.restore(
                    Backup(&args.backup, &found.cluster),
                    places,
                    (&args.data, verified),
                )?);
                job.accept(&copied.lacks)?;
            } else if !args.no_records && copied.archive_from > BlockId::FIRST {
                remark!(
                    "it holds no records, and its archive begins at block {}; the replica will have \
                     earlier records only if its store or a peer has them",
                    copied.archive_from.number
                );
            }
            args.standing(continuous.as_ref(), verified, &cluster).map(Kind::Data)
        })
    };
    let made = restore().context(in_backup)?;
    let (cluster, hosts) = (ClusterConfig::load(&args.cluster)?, Hosts::default());
    hosts.set(hosts_of(&cluster));
    let venue = Owner::new(&cluster, args.id).cluster;
    args.abandoned.iter().for_each(|it| keep_last_orders(it, (&venue, &hosts), None));
    if !args.drill {
        args.inherit_sighting(continuous.as_ref())?;
        continuous.map(|it| args.leave_word(it)).transpose()?;
    }
    let shown = report("restored", &made);
    let voters = made.1.end.membership.voters.iter().map(NodeId::to_string).collect::<Vec<_>>();
    remark!(
        "a new history begins once replicas {} are restored alike and started; if some cannot be, \
         start the others with --without and their ids",
        voters.join(", ")
    );
    if !made.1.end.membership.voters.contains(&args.id) {
        remark!(
            "replica {} was no voter in this backup, and cannot start from this folder. Its store of records \
             now has what it knows. Empty the folder, make the replica a member again, and start it before \
             you release withdrawals",
            args.id
        );
    }
    shown
}

impl RestoreArgs {
    fn fetch(&self) -> Result<(Local, Option<Continuous>)> {
        let mut continuous = Continuous::at(&self.from)?;
        let cluster = ClusterConfig::load(&self.cluster)?;
        let owner = Owner::new(&cluster, self.id);
        match &mut continuous {
            Some(backup) if self.drill => backup.drill = Some(owner.cluster),
            Some(backup) => crate::ended::check(&backup.place, &cluster, &owner)?,
            None => ensure!(
                !self.drill,
                "--drill needs a continuous backup, and none can be read there"
            ),
        }
        Ok((Local::fetch(&self.from, continuous.as_ref(), self.at)?, continuous))
    }

    /// Tells the new replica that its venue had a continuous backup, if any source shows that.
    fn inherit_sighting(&self, continuous: Option<&Continuous>) -> Result<()> {
        let place = continuous.map(|it| it.place.0.location().to_string());
        let own = place.map(|it| Sighting::hearsay(&it, "its restore", now().wall));
        let mut folders = self.abandoned.iter().chain([&self.backup]);
        let inherited =
            || folders.find_map(|it| Sighting::inherited_from(&RealDisk::read_only(it)));
        if let Some(sighting) = own.or_else(inherited) {
            sighting.write(&RealDisk::new(&self.data)?);
        }
        Ok(())
    }

    /// Tells the old replicas of the restore.
    fn leave_word(&self, Continuous { place, last, .. }: Continuous) -> Result<()> {
        let hosts = hosts_of(&ClusterConfig::load(&self.cluster)?);
        if let Err(why) = BackupPlace(place.0.shared_by(self.id.0)).fence(last, &hosts) {
            remark!(
                "cannot leave word for the old replicas, so see to it that they never run again: {why:#}"
            );
        }
        Ok(())
    }

    /// How the folder, which has been filled, will begin its history.
    fn standing(
        &self,
        continuous: Option<&Continuous>,
        state: &Verified,
        cluster: &ClusterConfig,
    ) -> Result<Standing> {
        let (venue, mut origin) = (Owner::new(cluster, self.id).cluster, Origin::of(state));
        let disk = Arc::new(RealDisk::read_only(&self.data));
        let log = Outline::read(disk.clone())?;
        let mut sequel = Sequel::of_restore(&mut origin, &log);
        ensure!(
            !self.keep_rules || state.end.cursor.rules >= Rules::OLDEST_SERVED,
            "the backup is of rules {}, and --keep-rules needs at least rules {}. Restore without it",
            state.end.cursor.rules,
            Rules::OLDEST_SERVED
        );
        let restored = Restored { state, log: &log, after: origin.block(), cluster: &venue };

        let mut found = self.read_records(&restored, cluster)?;
        let mut earlier = self.read_notes(&venue)?;
        found.findings.read = std::mem::take(&mut earlier.read);
        let ends = continuous.map(|it| self.fetch_ends(it, state, &mut found)).transpose()?;
        self.read_folders(&ends.unwrap_or_default(), &restored, &mut found)?;
        found.recall_unsure_deposits(&earlier);
        // An earlier restore may have had the only folder that told of a veto.
        let kept = (state.lineage.history(), restored.after);
        found
            .findings
            .gains
            .extend(earlier.gains.into_iter().filter(|it| it.0 > kept && it.1.is_a_step()));
        found.findings.kept_deposits = self.kept_deposits(&restored, &found, earlier.deposits);
        *sequel.findings = found.into_findings();
        sequel.findings.told_to = sequel.findings.told_to.max(state.end.cursor.block);
        sequel.findings.keeps_rules = self.keep_rules;
        sequel.findings.listed = cluster.replicas.iter().map(|it| it.id).collect();
        for id in sequel.unlisted_observers(&state.end.membership) {
            remark!(
                "observer {id} is not in the cluster file, and is no member of the new history"
            );
        }
        let ending =
            plan((disk.clone(), &log), &sequel.findings, HistoryId::ORIGINAL, load_threads())?;
        ensure!(
            !ending.amended.orphans.contains(&AccountId::VENUE),
            "every operator's key that it has was revoked later, and the cluster file names no new one. \
             Put the public half of today's key into the file's `operators`"
        );
        for line in
            [describe_deposits(&sequel.findings, &ending), describe_ending(&ending)].concat()
        {
            writeln!(std::io::stderr(), "{line}").context("cannot print what it leaves to you")?;
        }
        if self.drill {
            // A bot that still had its live token here could carry an action from one venue to the other.
            sequel.findings.amends.revoked.extend(&ending.tokens);
            remark!("a drill starts with all tokens revoked, so make new ones there");
        }
        let own = state.end.cursor.rules;
        if own < Rules::OLDEST_SERVED {
            remark!(
                "the backup is of rules {own}, under which no venue serves, so the restore activates rules \
                 {}. Follow the changelog's steps for each release since",
                ending.rules
            );
            for change in crate::skipped_steps::affected_in(disk, &state.end)? {
                remark!("before you start the replicas, mind that under those rules {change}");
            }
        } else if ending.rules > own {
            remark!(
                "the backup is of rules {own}, and the restore activates rules {} to carry everything \
                 over, unless most voters' old folders show that nothing needs them. So every node must run \
                 this build. To go back to the last release instead, \
                 restore with --keep-rules, which lists what is then lost. Starting a founder with \
                 --rules keeps them too",
                ending.rules
            );
        }
        Ok(Standing::Waiting(origin, sequel))
    }

    /// The restore may be for practice, and the store that of the live venue.
    fn check_hosts(&self, place: &Location, cluster: &ClusterConfig, venue: &str) -> Result<()> {
        let place = place.clone().absolute()?;
        let mut store = Store::new(&place, venue)?;
        store.hosts.set(hosts_of(cluster));
        store.goes_with_data = place == beside(&self.data)?;
        store.host = Some(cluster.replica(self.id)?.address.to_string());
        store.check_is_not_others()
    }

    fn own_records(&self) -> Result<Location> {
        self.records.clone().map_or_else(|| beside(&self.data), Ok)
    }

    /// The backup's deposits that a history from an earlier backup may have had again. Some are among those `noted`.
    fn kept_deposits(
        &self,
        Restored { state, after, cluster, .. }: &Restored,
        found: &Abandoned,
        mut noted: BTreeSet<PastDeposit>,
    ) -> BTreeSet<PastDeposit> {
        let own = state.lineage.history();
        let all = found.flows.deposits().into_iter().chain(found.findings.deposits.clone());
        let others = BTreeSet::from_iter(all.filter(|it| it.0.0 != own).map(|it| it.2));
        if !others.is_empty() {
            match later::deposits_in(&self.backup, cluster) {
                Ok(more) => noted.extend(more),
                Err(why) => {
                    remark!("cannot tell which of the deposits below the backup has: {why:#}")
                }
            }
        }
        noted.retain(|&(at, _, amount, _)| {
            at <= (own, *after) && state.lineage.keeps(at.0, at.1) && others.contains(&amount)
        });
        noted
    }

    /// What earlier restores have noted in the replica's store. The replica itself reports damaged notes.
    fn read_notes(&self, venue: &str) -> Result<Notes> {
        let mut notes = Notes::default();
        match Store::new(&self.own_records()?, venue).and_then(|it| notes.read(&it)) {
            Err(why) if self.partial => remark!("cannot read earlier restores' notes: {why:#}"),
            read => _ = read.context("cannot read earlier restores' notes")?,
        }
        Ok(notes)
    }

    fn read_records(&self, restored: &Restored, cluster: &ClusterConfig) -> Result<Abandoned> {
        let mut places = vec![self.own_records()?];
        places.extend(self.records_from.clone());
        let saved = SavedRecords::of(&self.backup)?;
        let source = saved.as_ref().and_then(|it| it.venue.clone());
        let source = source.as_deref().unwrap_or(restored.cluster);
        let theirs = saved.into_iter().flat_map(|it| it.elsewhere()).map(|it| (it, source));
        let mut failures = Vec::new();
        let open = |(it, venue)| {
            Store::new(&it, venue).map_err(|why| failures.push(format!("{it}: {why:#}")))
        };
        let places = places.into_iter().map(|it| (it, restored.cluster)).chain(theirs);
        let stores = Vec::from_iter(places.flat_map(open));
        let place = (restored.state.lineage.clone(), restored.log.sure_block());
        let (found, unread) = later::from_records(&stores, place, cluster);
        for why in failures.into_iter().chain(unread).chain(found.damage()) {
            ensure!(
                self.partial,
                "{why}. Those records may tell of revoked keys; if they are gone for good, add --partial"
            );
            remark!("{why}");
        }
        Ok(found)
    }

    /// The last moment of each history that the restore abandons. Those tell what the records do not have yet.
    fn fetch_ends(
        &self,
        backup: &Continuous,
        state: &Verified,
        found: &mut Abandoned,
    ) -> Result<Vec<Moment>> {
        let (own, mut ends) = (state.lineage.history(), Vec::new());
        for history in backup.histories()? {
            if history > own {
                found.findings.note_history(history);
            } else if history < own || self.at.is_none() {
                continue;
            }
            match backup.end_of(history) {
                Ok(end) => ends.extend(end),
                Err(why) => {
                    let why = format!(
                        "cannot read the end of {history}, which may tell of paid withdrawals: {why:#}"
                    );
                    ensure!(self.partial, "{why}. If that is gone for good, add --partial");
                    remark!("{why}");
                }
            }
        }
        Ok(ends)
    }

    fn read_folders(
        &self,
        ends: &[Moment],
        restored: &Restored,
        found: &mut Abandoned,
    ) -> Result<()> {
        let Restored { state, .. } = restored;
        let (recorded_to, mut told_to) =
            (found.findings.end, (state.lineage.history(), state.extent().end));
        let mut all = later::Testimony::new();
        found.expect_no_hole();
        let ends = ends.iter().map(|it| it.folder.path());
        let cut =
            self.boundary.map(|_| &*self.backup).into_iter().chain(ends).map(|it| (it, false));
        for (folder, is_last) in cut.chain(self.abandoned.iter().map(|it| (&**it, true))) {
            let read = restored.read_folder(folder, found, &mut all);
            match read.with_context(|| format!("cannot read {}", folder.display())) {
                // Damage after the boundary may be the reason for it.
                Err(why) if self.partial || !is_last => remark!("{why:#}"),
                read => {
                    if let Some((end, voters)) = read? {
                        told_to = end.max(told_to);
                        if let Some(voters) = voters.filter(|_| is_last) {
                            found.findings.note_folder(
                                folder::finished(folder)?.0.replica,
                                end,
                                voters,
                            );
                        }
                    }
                }
            }
            // The venue may have gone on after any backup, and did after any folder that ends before it.
            if !is_last {
                found.findings.whole_to = None;
                if self.boundary.is_none() {
                    found.expect_no_hole();
                    found.findings.end = found.findings.end.max(told_to);
                }
            }
        }
        if let Some(why) = found.hole() {
            ensure!(
                self.partial,
                "{why}, which may tell of paid withdrawals. Put another replica's copy of those files \
                 there, or name a folder that has them with --abandoned. If they are gone for good, add \
                 --partial"
            );
            remark!("{why}");
            found.findings.whole_to = None;
        }
        ensure!(
            self.partial
                || state.end.cursor.rules.amends_restores()
                || !state.roster.has_viewers()
                || recorded_to <= told_to,
            "it has viewers, and the records of its rules do not tell which were removed later. Name a \
             newer data folder with --abandoned. If none is left, add --partial, and have the owners \
             check their viewers"
        );
        // The replica may end up as no founder, and a later restore may lack these sources.
        let mut notes = all.into_notes();
        found.read_tails();
        notes.merge(found.notes());
        notes.gains.extend(found.findings.gains.iter().filter(|it| it.1.is_a_step()).cloned());
        // Replicas would take these for unlisted.
        notes.unsure_deposits = notes.deposits.extract_if(.., |it| found.is_unsure(it.0)).collect();
        let store = Store::new(&self.own_records()?, restored.cluster);
        match store.and_then(|it| notes.keep(&it)) {
            Err(why) if self.partial => remark!("cannot note the folders' withdrawals: {why:#}"),
            kept => kept.context("cannot note the folders' withdrawals")?,
        }
        Ok(())
    }
}

/// Only the backup's own voters can begin its next history.
fn check_voters_are_listed(members: &Membership, cluster: &ClusterConfig) -> Result<()> {
    let unlisted = members.voters.iter().filter(|id| cluster.replica(**id).is_err());
    let unlisted: Vec<_> = unlisted.map(NodeId::to_string).collect();
    ensure!(
        members.voters.len() - unlisted.len() >= members.majority(),
        "it needs a majority of the voters that it had then, and the cluster file lacks replicas {}. \
         List those ids again, on any hosts, run `kestrel init`, and restore them too",
        unlisted.join(", ")
    );
    Ok(())
}
