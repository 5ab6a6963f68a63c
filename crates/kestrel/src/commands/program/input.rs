//! Turns words into a program's input, and its output back into text.

use crate::output::money;
use anyhow::{Context, Result, anyhow, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use clap::ValueEnum;
use kestrel_examples::{compute, lender, liquidator, twap, vault};
use kestrel_schema::Schema;
use kestrel_types::Atoms;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;

#[derive(clap::Args)]
pub struct Input {
    /// The input, as JSON such as `{"deposit": {"amount": 5000000}}`, or as TYPE:VALUE words such as `u8:0 money:5`
    ///
    /// JSON needs a program with a schema, or --example. With words, the output is shown in hex.
    /// The types are u8, u16, u32, u64, i64, i128, bool, money, text and hex. They are encoded in
    /// order as Borsh does, so an enum's variant is a u8 and a list starts with its length as a u32.
    #[arg(value_name = "INPUT")]
    words: Vec<String>,
    /// The program is this example, so its input and output are JSON, with money in millionths
    #[arg(long)]
    pub example: Option<Example>,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Example {
    Vault,
    Lender,
    Liquidator,
    Twap,
    Compute,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Kind {
    U8,
    U16,
    U32,
    U64,
    I64,
    I128,
    Bool,
    Money,
    Text,
    Hex,
}

impl Input {
    /// Whether it is given as TYPE:VALUE words.
    pub fn is_typed(&self) -> bool {
        let kind = self.words.first().and_then(|word| word.split_once(':'));
        kind.is_some_and(|(kind, _)| kind.chars().all(char::is_alphanumeric))
    }

    pub fn needs_schema(&self) -> bool {
        self.example.is_none() && !self.words.is_empty() && !self.is_typed()
    }

    /// The command that it names, if it is JSON.
    pub fn command_name(&self) -> Option<String> {
        kestrel_schema::command_of(&self.value()?).map(Into::into)
    }

    /// None unless it is JSON.
    pub fn value(&self) -> Option<Value> {
        serde_json::from_str(&self.text()).ok()
    }

    pub fn for_migration(&self, schema: Option<&[u8]>) -> Result<Vec<u8>> {
        self.plain(schema, |schema, input| schema.migrate.encode(input))
    }

    pub fn for_constructor(&self, schema: Option<&[u8]>) -> Result<Vec<u8>> {
        match self.example {
            None => self.plain(schema, |schema, input| schema.init.encode(input)),
            Some(Example::Vault) => encode(self.json::<vault::Terms>()?),
            Some(Example::Lender) => encode(self.json::<lender::Terms>()?),
            Some(Example::Liquidator | Example::Twap | Example::Compute) => {
                encode(self.json::<()>()?)
            }
        }
    }

    pub fn for_call(&self, schema: Option<&[u8]>) -> Result<Vec<u8>> {
        match self.example {
            None => self.plain(schema, Schema::encode_call),
            Some(Example::Vault) => self.command::<vault::Command>(),
            Some(Example::Lender) => self.command::<lender::Command>(),
            Some(Example::Liquidator) => self.command::<liquidator::Command>(),
            Some(Example::Twap) => encode(self.json::<twap::Command>()?),
            Some(Example::Compute) => self.command::<()>(),
        }
    }

    fn command<C: DeserializeOwned + BorshSerialize>(&self) -> Result<Vec<u8>> {
        encode(kestrel_examples::Input::from(self.json::<C>()?))
    }

    fn plain(
        &self,
        schema: Option<&[u8]>,
        encode: impl FnOnce(&Schema, &Value) -> kestrel_schema::Result<Vec<u8>>,
    ) -> Result<Vec<u8>> {
        if self.words.is_empty() || self.is_typed() {
            return self.typed();
        }
        let first = &self.words[0];
        let schema = Schema::parse(schema.with_context(|| {
            format!("bad input {first:?}: the program has no schema, so write it as TYPE:VALUE")
        })?)?;
        let input = serde_json::from_str(&self.text()).context("the input is not JSON")?;
        encode(&schema, &input).context("the input does not fit the program's schema")
    }

    fn text(&self) -> String {
        match self.words.join(" ").trim_start_matches('\u{feff}').trim() {
            "" => "null".into(),
            // A command without fields is a JSON string, whose quotes a shell would drop.
            word if is_name(word) => format!("\"{word}\""),
            text => text.into(),
        }
    }

    /// As with a schema, an integer may stand in quotes. No example takes text.
    fn json<T: DeserializeOwned>(&self) -> Result<T> {
        let unquoted = |(part, is_quoted): (&str, bool)| match is_quoted {
            true => {
                let number = part.trim().replace('_', "").parse::<i128>();
                number.map_or_else(|_| format!("\"{part}\""), |it| it.to_string())
            }
            false => part.into(),
        };
        let text = self.text();
        let parts = text.split('"').zip([false, true].into_iter().cycle());
        serde_json::from_str(&String::from_iter(parts.map(unquoted))).context(
            "the input is not what this example takes, which is JSON with whole numbers and money in millionths",
        )
    }

    fn typed(&self) -> Result<Vec<u8>> {
        let one = |word: &str| {
            let (kind, value) = word.split_once(':').context("write it as TYPE:VALUE")?;
            Kind::from_str(kind, true).map_err(|_| anyhow!("unknown type {kind:?}"))?.encode(value)
        };
        let parts =
            self.words.iter().map(|word| one(word).with_context(|| format!("bad input {word:?}")));
        Ok(parts.collect::<Result<Vec<_>>>()?.concat())
    }
}

fn is_name(word: &str) -> bool {
    word.starts_with(char::is_alphabetic)
        && word.chars().all(|it| it.is_alphanumeric() || it == '_')
        && !matches!(word, "true" | "false" | "null")
}

impl Example {
    pub fn wasm(self) -> &'static [u8] {
        match self {
            Self::Vault => vault::WASM,
            Self::Lender => lender::WASM,
            Self::Liquidator => liquidator::WASM,
            Self::Twap => twap::WASM,
            Self::Compute => compute::WASM,
        }
    }

    pub fn describe_output(self, bytes: &[u8]) -> Result<String> {
        fn json<T: BorshDeserialize + Serialize>(bytes: &[u8]) -> Result<String> {
            Ok(serde_json::to_string(&borsh::from_slice::<T>(bytes)?)?)
        }
        match self {
            Self::Vault => json::<vault::Outcome>(bytes)
                .or_else(|_| json::<vault::Recovered>(bytes))
                .or_else(|_| json::<vault::Report>(bytes)),
            Self::Lender => json::<lender::Outcome>(bytes)
                .or_else(|_| json::<lender::Loans>(bytes))
                .or_else(|_| json::<lender::Terms>(bytes)),
            Self::Liquidator => json::<liquidator::Outcome>(bytes),
            Self::Twap => json::<twap::Progress>(bytes),
            Self::Compute => json::<(u64, u64)>(bytes),
        }
    }
}

impl Kind {
    fn encode(self, text: &str) -> Result<Vec<u8>> {
        let plain = text.trim().replace('_', "").to_lowercase();
        match self {
            Self::U8 => encode(plain.parse::<u8>()?),
            Self::U16 => encode(plain.parse::<u16>()?),
            Self::U32 => encode(plain.parse::<u32>()?),
            Self::U64 => encode(plain.parse::<u64>()?),
            Self::I64 => encode(plain.parse::<i64>()?),
            Self::I128 => encode(plain.parse::<i128>()?),
            Self::Bool => encode(plain.parse::<bool>()?),
            Self::Money => encode(crate::commands::parse_money(text)?.0),
            Self::Text => encode(text),
            Self::Hex => Ok(hex::decode(plain.trim_start_matches("0x"))?),
        }
    }

    fn decode(self, bytes: &mut &[u8]) -> Result<String> {
        Ok(match self {
            Self::U8 => u8::deserialize(bytes)?.to_string(),
            Self::U16 => u16::deserialize(bytes)?.to_string(),
            Self::U32 => u32::deserialize(bytes)?.to_string(),
            Self::U64 => u64::deserialize(bytes)?.to_string(),
            Self::I64 => i64::deserialize(bytes)?.to_string(),
            Self::I128 => i128::deserialize(bytes)?.to_string(),
            Self::Bool => bool::deserialize(bytes)?.to_string(),
            Self::Money => money(Atoms(i128::deserialize(bytes)?)),
            Self::Text => format!("{:?}", String::deserialize(bytes)?),
            Self::Hex => hex::encode(std::mem::take(bytes)),
        })
    }
}

/// Shows bytes as values of these types, which must use all of them.
pub fn describe(kinds: &[Kind], mut bytes: &[u8]) -> Result<String> {
    let values = kinds.iter().map(|kind| kind.decode(&mut bytes)).collect::<Result<Vec<_>>>()?;
    ensure!(bytes.is_empty(), "{} bytes are left over", bytes.len());
    Ok(values.join(" "))
}

fn encode(value: impl BorshSerialize) -> Result<Vec<u8>> {
    Ok(borsh::to_vec(&value)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn input(words: &[&str], example: Option<Example>) -> Result<Vec<u8>> {
        Input { words: words.iter().map(|&word| word.into()).collect(), example }.for_call(None)
    }

    #[test]
    fn typed_words_and_json_spell_the_same_deposit() {
        let typed =
            input(&["u8:0", "Money:1_000.5", "i128:7", "hex:0x00000000", "bool:false"], None);
        let json = input(
            &[r#"{"deposit": {"amount": 1000500000, "min_shares": 7}}"#],
            Some(Example::Vault),
        );
        assert_eq!(typed.unwrap(), json.unwrap());
        assert_eq!(input(&["repay"], Some(Example::Lender)).unwrap()[0], 3);
    }

    #[test]
    fn an_examples_integer_may_stand_in_quotes() {
        let redeem = |shares: &str| {
            let json = format!(r#"{{"redeem": {{"shares": {shares}, "min_amount": 0}}}}"#);
            input(&[&json], Some(Example::Vault)).ok()
        };
        let bare = redeem("100000000000000000001");
        assert!(bare.is_some());
        assert_eq!(redeem(r#""100000000000000000001""#), bare);
        assert_eq!([r#""1.5""#, r#""""#, r#""1"#].map(redeem), [None, None, None]);
    }

    #[test]
    fn a_bad_word_is_named() {
        for (word, cause) in
            [("5", "TYPE:VALUE"), ("f64:1", "unknown type"), ("u8:256", "too large")]
        {
            let message = format!("{:#}", input(&[word], None).unwrap_err());
            assert!(message.contains(word) && message.contains(cause), "{message}");
        }
    }

    #[test]
    fn output_must_match_its_types_exactly() {
        let bytes = encode((1_500_000i128, "a\n")).unwrap();
        assert_eq!(describe(&[Kind::Money, Kind::Text], &bytes).unwrap(), r#"1.5 "a\n""#);
        assert!(describe(&[Kind::Money], &bytes).is_err());
    }
}
