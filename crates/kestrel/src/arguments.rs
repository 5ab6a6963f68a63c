//! What holds for the arguments of every command.

use clap::builder::{PathBufValueParser, TypedValueParser};
use clap::{Arg, ArgMatches, Command, error::ErrorKind};
use kestrel_types::Reference;
use std::{any::TypeId, ffi::OsString, path::PathBuf};

/// Reads a command line, whose first word is the program's name.
pub fn parse(command: Command, words: &[OsString]) -> Result<ArgMatches, clap::Error> {
    let mut command = prepare(command);
    match command.try_get_matches_from_mut(words) {
        // Help exits with 0, which a script would take for the success of a payment.
        Err(help) if help.kind() == ErrorKind::DisplayHelp && may_name_money(&command, words) => {
            let advice = "nothing was done. For help, give --help alone. \
                          A reference that looks like an option goes last, after `--`\n";
            Err(clap::Error::raw(ErrorKind::ArgumentConflict, advice))
        }
        other => other,
    }
}

/// Every path refuses a place that is not on this host: those that can be a bucket are of another
/// type. A reference is a customer's text, and may begin with a dash.
fn prepare(command: Command) -> Command {
    let local = PathBufValueParser::new().try_map(kestrel_records::local_path);
    let each = |it: Arg| {
        if takes::<PathBuf>(&it) {
            it.value_parser(local.clone())
        } else if takes::<Reference>(&it) && it.is_positional() {
            it.allow_hyphen_values(true)
        } else {
            it
        }
    };
    command.mut_args(each).mut_subcommands(prepare)
}

/// Whether the words are for a command that takes a reference, and give it more than one argument.
fn may_name_money(command: &Command, words: &[OsString]) -> bool {
    let mut later = words.iter().enumerate().skip(1);
    match later.find_map(|(at, word)| Some((at, command.find_subcommand(word)?))) {
        Some((at, inner)) => may_name_money(inner, &words[at..]),
        None => words.len() > 2 && command.get_arguments().any(takes::<Reference>),
    }
}

fn takes<T: 'static>(argument: &Arg) -> bool {
    argument.get_value_parser().type_id() == TypeId::of::<T>()
}
