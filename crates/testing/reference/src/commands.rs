//! Every command and flag, from clap's model of them. Nothing is taken from the environment.

use crate::markdown::{code, section, sentence, table};
use clap::{Arg, Command};

const HEADS: [&str; 3] = ["Argument", "Default", "Meaning"];

pub fn page(kestrel: Command) -> String {
    let names = kestrel.get_subcommands().map(Command::get_name);
    let names = Vec::from_iter(names.map(|name| format!("[`{name}`](#kestrel-{name})")));
    let status = kestrel.find_subcommand("status").expect("there is `kestrel status`");
    let shared = rows(status);
    let mut page = format!(
        "# Commands\n\nThis page has what `kestrel COMMAND --help` prints, for every command.\n\n{}\n\n\
         ## Common options\n\nMost commands that talk to a running venue take these.\n\n{}",
        names.join(", "),
        table(HEADS, shared.clone())
    );
    for command in kestrel.get_subcommands() {
        describe(command, "kestrel", &shared, &mut page);
    }
    page
}

fn describe(command: &Command, parent: &str, shared: &[[String; 3]], page: &mut String) {
    if command.is_hide_set() {
        return;
    }
    let path = format!("{parent} {}", command.get_name());
    let level = if parent == "kestrel" { "##" } else { "###" };
    let about = command.get_long_about().or(command.get_about());
    let about = about.map(ToString::to_string).unwrap_or_default();
    let (summary, details) = about.split_once("\n\n").unwrap_or((&about, ""));
    let mut summary = sentence(summary);
    let mut rows = rows(command);
    if shared.iter().all(|it| rows.contains(it)) {
        rows.retain(|it| !shared.contains(it));
        let who = if command.has_subcommands() { "Its commands take" } else { "It takes" };
        summary += &format!(" {who} the [common options](#common-options).");
    }
    *page += &section(&format!("{level} {path}"), &format!("{summary}\n\n{details}"));
    let usage = command.clone().bin_name(&path).render_usage().to_string();
    let after = command.get_after_long_help().or(command.get_after_help());
    let after = after.map(|it| format!("\n\n{it}")).unwrap_or_default();
    *page += &format!("```text\n{usage}{after}\n```\n\n{}", table(HEADS, rows));
    command.get_subcommands().for_each(|inner| describe(inner, &path, shared, page));
}

fn rows(command: &Command) -> Vec<[String; 3]> {
    command.get_arguments().filter(|it| !it.is_hide_set()).map(row).collect()
}

fn row(argument: &Arg) -> [String; 3] {
    let takes_values = argument.get_action().takes_values();
    let flag = argument.get_long().map(|long| format!("--{long}"));
    let values = argument.get_value_names().filter(|_| takes_values).unwrap_or_default();
    let name = Vec::from_iter(flag.into_iter().chain(values.iter().map(ToString::to_string)));

    let help = argument.get_long_help().or(argument.get_help());
    let help = help.map(ToString::to_string).unwrap_or_default();
    // A default that depends on the machine is told in words, at the end of the help.
    let (help, told) = help.split_once("[default: ").unwrap_or((&help, ""));
    let fixed = argument.get_default_values().iter().map(|it| code(it.to_string_lossy()));
    let fixed = fixed.filter(|_| !argument.is_hide_default_value_set());
    let default = Vec::from_iter(fixed).join(", ") + told.trim_end_matches(']');

    let mut meaning = sentence(help.trim());
    let choices = argument.get_possible_values().into_iter().filter(|it| !it.is_hide_set());
    let choices = Vec::from_iter(choices.map(|choice| match choice.get_help() {
        Some(help) => format!("`{}` ({help})", choice.get_name()),
        None => code(choice.get_name()),
    }));
    if takes_values && !choices.is_empty() {
        meaning += &format!(" One of {}.", choices.join(", "));
    }
    if let Some(variable) = argument.get_env() {
        meaning += &format!(" `{}` also sets it.", variable.display());
    }
    [code(name.join(" ")), default, meaning]
}
