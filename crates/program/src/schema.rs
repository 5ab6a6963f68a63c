//! What [`schema!`](crate::schema!) is made of.

use alloc::vec::Vec;
use borsh::{BorshSchema, BorshSerialize, schema::BorshSchemaContainer};

/// Names the types of the program's messages, so that callers can use JSON. Each derives `BorshSchema`,
/// which needs `alloc::string::ToString` in scope.
///
/// ```
/// # use borsh::{BorshSchema, BorshSerialize};
/// # #[derive(BorshSchema)] enum Command { Report }
/// # #[derive(Default, BorshSchema, BorshSerialize)] struct Terms;
/// kestrel_program::schema! {
///     init: Terms,                    // the constructor's input
///     migrate: u32,                   // that of `migrate`
///     input: Command,                 // that of a call
///     output: i128,                   // what a call returns
///     output_of("report"): [u64; 2],  // unless it is this command
///     event: (u32, i128),             // what it emits
///     default: Terms,                 // JSON may leave out this type, or any of its fields
///     default_of("min_shares"): i128, // and fields of this name
///     suffix: u8,                     // this type's default follows every call's input
/// }
/// ```
///
/// Any line may be left out. The build stores the schema beside the code, so no call pays for it.
#[macro_export]
macro_rules! schema {
    ($($role:ident $(($name:literal))? : $type:ty),* $(,)?) => {
        const _: () = {
            // This tells the build to make a second one, with the export below.
            #[cfg(target_arch = "wasm32")]
            #[unsafe(link_section = "kestrel.has-schema")]
            static MARK: [u8; 1] = [1];

            $crate::export_schema! {
                extern "C" fn describe() {
                    let mut lines = $crate::schema::Lines::new();
                    $(lines.$role::<$type>($($name)?);)*
                    $crate::reply(&lines)
                }
            }
        };
    };
}

#[cfg(kestrel_schema)]
#[doc(hidden)]
#[macro_export]
macro_rules! export_schema {
    ($function:item) => {
        #[unsafe(export_name = "schema")]
        $function
    };
}

#[cfg(not(kestrel_schema))]
#[doc(hidden)]
#[macro_export]
macro_rules! export_schema {
    ($function:item) => {
        #[allow(dead_code)]
        $function
    };
}

/// Each line's role, the name that goes with that, its type, and any value.
#[derive(BorshSerialize)]
pub struct Lines(Vec<(&'static str, &'static str, BorshSchemaContainer, Vec<u8>)>);

macro_rules! plain_roles {
    ($($role:ident)*) => {$(
        pub fn $role<T: BorshSchema>(&mut self) {
            self.add::<T>(stringify!($role), "", &());
        }
    )*};
}

impl Lines {
    #[allow(clippy::new_without_default, reason = "`default` is a role")]
    pub fn new() -> Self {
        Self(Vec::new())
    }

    plain_roles!(init migrate input output event);

    pub fn output_of<T: BorshSchema>(&mut self, command: &'static str) {
        self.add::<T>("output_of", command, &());
    }

    pub fn suffix<T: BorshSchema + BorshSerialize + Default>(&mut self) {
        self.add::<T>("suffix", "", &T::default());
    }

    pub fn default<T: BorshSchema + BorshSerialize + Default>(&mut self) {
        self.add::<T>("default", "", &T::default());
    }

    pub fn default_of<T: BorshSchema + BorshSerialize + Default>(&mut self, field: &'static str) {
        self.add::<T>("default_of", field, &T::default());
    }

    fn add<T: BorshSchema>(
        &mut self,
        role: &'static str,
        name: &'static str,
        value: &impl BorshSerialize,
    ) {
        self.0.push((role, name, BorshSchemaContainer::for_type::<T>(), crate::encode(value)));
    }
}
