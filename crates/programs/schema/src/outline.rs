//! A schema for people to read: JSON, with types in place of values.

use crate::{Schema, Type};
use std::fmt::{self, Display};

impl Display for Schema {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "init     {}\nmigrate  {}", self.init, self.migrate)?;
        let Type::Enum(commands) = &self.input else {
            return write!(
                f,
                "call     {} -> {}\nevent    {}",
                self.input, self.output, self.event
            );
        };
        for command in commands {
            let output = self.outputs.get(&command.1).unwrap_or(&self.output);
            writeln!(f, "call     {} -> {output}", variant(command))?;
        }
        write!(f, "event    {}", self.event)
    }
}

impl Display for Type {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unit => f.write_str("nothing"),
            Self::Option(inner) | Self::Default(inner, _) => write!(f, "optional {inner}"),
            Self::List(item) => write!(f, "[{item}, ..]"),
            Self::Array(item, length) => write!(f, "[{item}; {length}]"),
            Self::Tuple(items) => write!(f, "[{}]", join(items, Type::to_string, ", ")),
            Self::Struct(fields) => {
                write!(f, "{{{}}}", join(fields, |(name, of)| format!("\"{name}\": {of}"), ", "))
            }
            Self::Enum(variants) => f.write_str(&join(variants, variant, " | ")),
            plain => f.write_str(&format!("{plain:?}").to_lowercase()),
        }
    }
}

fn variant((_, name, content): &(u8, String, Type)) -> String {
    match content {
        Type::Unit => format!("\"{name}\""),
        content => format!("{{\"{name}\": {content}}}"),
    }
}

fn join<T>(items: &[T], text: impl Fn(&T) -> String, between: &str) -> String {
    Vec::from_iter(items.iter().map(text)).join(between)
}
