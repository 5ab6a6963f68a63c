//! Runs that several threads write side by side, and that another puts in order afterwards.

use super::{Packed, Packer};

/// One thread's items, each with its place in the whole run. No two strands have the same place.
#[derive(Debug)]
pub struct Strand<T> {
    items: Packer<T>,
    /// Each place, and where its items end.
    ends: Vec<(u32, u32)>,
}

impl<T> Default for Strand<T> {
    fn default() -> Self {
        Self { items: Packer::default(), ends: Vec::new() }
    }
}

impl<T> Strand<T> {
    /// Appends an item whose encoding `write` adds to the buffer. Those of one place must follow each other.
    #[inline(always)]
    pub fn push_with(&mut self, place: u32, write: impl FnOnce(&mut Vec<u8>)) {
        self.items.push_with(write);
        let end = self.items.size().try_into().expect("a strand is a small part of a block");
        match self.ends.last_mut() {
            Some(last) if last.0 == place => last.1 = end,
            _ => self.ends.push((place, end)),
        }
    }

    /// All that has been written.
    #[inline(always)]
    pub fn bytes(&self) -> &[u8] {
        self.items.bytes()
    }

    /// Takes all, and leaves a little more room than that took.
    pub fn take(&mut self) -> Self {
        let mut next = Self::default();
        next.items.reserve(self.items.size() * 5 / 4);
        next.ends.reserve(self.ends.len() * 5 / 4);
        std::mem::replace(self, next)
    }

    /// The items of all strands by place, in runs of about `part_bytes`.
    pub fn merge(strands: &[Self], part_bytes: usize) -> impl Iterator<Item = Packed<T>> {
        let mut places = Vec::<&[u8]>::new();
        for Self { items, ends } in strands {
            let mut start = 0;
            for &(place, end) in ends {
                let (place, end) = (place as usize, end as usize);
                places.resize(places.len().max(place + 1), &[]);
                debug_assert!(places[place].is_empty());
                places[place] = &items.bytes()[std::mem::replace(&mut start, end)..end];
            }
        }
        let mut done = 0;
        std::iter::from_fn(move || {
            let (first, mut bytes) = (done, 0);
            while done < places.len() && bytes < part_bytes {
                bytes += places[done].len();
                done += 1;
            }
            (bytes > 0).then(|| Packed::from_bytes(places[first..done].concat().into()))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec::encode_into;

    #[test]
    fn strands_merge_by_place_whatever_gaps_and_parts_there_are() {
        let strand = |items: &[(u32, u8)]| {
            let mut strand = Strand::<u8>::default();
            items.iter().for_each(|it| strand.push_with(it.0, |out| encode_into(&it.1, out)));
            strand.take()
        };
        let strands = [strand(&[(7, 5), (1, 1), (1, 2)]), strand(&[]), strand(&[(2, 3), (5, 4)])];
        let parts = |bytes| {
            let items = |run: Packed<u8>| Vec::from_iter(run.iter().map(Result::unwrap));
            Vec::from_iter(Strand::merge(&strands, bytes).map(items))
        };
        assert_eq!(parts(usize::MAX), [[1, 2, 3, 4, 5]]);
        assert_eq!(parts(3), [&[1, 2][..], &[3, 4], &[5]]);
    }
}
