//! Answers queries from the archive, each once the archive has the block that it is exact for.

use crate::{Result, stage::*};
use kestrel_archive::ArchiveReader;
use kestrel_types::*;
use std::{collections::VecDeque, time::Duration};

const WAITING_MAX: usize = 50_000;
const PATIENCE: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(1);

pub(crate) struct Lookup {
    pub caller: Caller,
    pub head: BlockHead,
    pub wanted: Wanted,
}

pub(crate) enum Wanted {
    /// `end` is the stream's last number as of the lookup's head.
    History {
        stream: Stream,
        after: u64,
        limit: u32,
        end: u64,
    },
    FirstAnswer(NotRun),
}

pub(crate) struct Librarian {
    archive: ArchiveReader,
    waiting: VecDeque<(Duration, Lookup)>,
}

impl Librarian {
    pub fn new(archive: ArchiveReader) -> Self {
        Self { archive, waiting: VecDeque::new() }
    }

    fn look_up(&self, wanted: Wanted) -> std::result::Result<Reply, QueryError> {
        match wanted {
            Wanted::History { stream, after, limit, end } => {
                self.archive.history(stream, after, limit, end).map(Reply::History)
            }
            Wanted::FirstAnswer(request) => {
                self.archive.first_answer(request).map(Reply::FirstAnswer)
            }
        }
    }
}

impl Logic for Librarian {
    type Mail = Lookup;

    fn handle(&mut self, lookup: Lookup, world: &mut dyn World) -> Result<()> {
        if self.waiting.len() < WAITING_MAX {
            self.waiting.push_back((world.elapsed() + PATIENCE, lookup));
        } else {
            lookup.caller.reply(world, Err(QueryError::Busy));
        }
        Ok(())
    }

    fn work(&mut self, world: &mut dyn World) -> Result<Wake> {
        let (now, next) = (world.elapsed(), self.archive.next().unwrap_or(BlockId::FIRST));
        let due = self.waiting.pop_front_if(|(deadline, it)| it.head.id < next || now > *deadline);
        let Some((deadline, Lookup { caller, head, wanted })) = due else {
            return Ok(self.waiting.front().map(|_| now + POLL));
        };
        let reply = if now > deadline { Err(QueryError::Busy) } else { self.look_up(wanted) };
        caller.reply(world, reply.map(|reply| (head, reply)));
        Ok(AGAIN)
    }
}
