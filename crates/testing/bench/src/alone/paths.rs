//! Each block's critical path by stage. `kestrel_workers::path` says what that is.

use kestrel_workers::path::Stages;
use std::collections::BTreeSet;
use std::time::Duration;

/// Prints every block, and then each column's mean, median and highest value.
pub fn print(blocks: &[Stages]) {
    let names = BTreeSet::from_iter(blocks.iter().flat_map(Stages::keys).copied());
    let heads: String = names.iter().map(|name| format!("{name:>10}")).collect();
    let heads = format!("  block       all{heads}  (ms of critical path)");
    let times = |block: &Stages| {
        let stages = names.iter().map(|name| block.get(name).copied().unwrap_or_default());
        Vec::from_iter([block.values().sum()].into_iter().chain(stages))
    };
    let rows = Vec::from_iter(blocks.iter().map(times));
    println!("{heads}");
    (1..).zip(&rows).for_each(|(number, row)| print_row(number, row.iter().copied()));

    let mut columns =
        Vec::from_iter((0..=names.len()).map(|at| Vec::from_iter(rows.iter().map(|row| row[at]))));
    columns.iter_mut().for_each(|column| column.sort());
    println!("{heads}");
    print_row("mean", columns.iter().map(|it| it.iter().sum::<Duration>() / it.len() as u32));
    print_row("median", columns.iter().map(|it| it[it.len() / 2]));
    print_row("highest", columns.iter().map(|it| it[it.len() - 1]));
}

fn print_row(name: impl std::fmt::Display, times: impl Iterator<Item = Duration>) {
    let cells: String = times.map(|it| format!("{:10.1}", it.as_secs_f64() * 1e3)).collect();
    println!("{name:>7}{cells}");
}
