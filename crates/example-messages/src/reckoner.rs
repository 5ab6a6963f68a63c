//! A program for tests of the script library. Each step works on a list of numbers, and adds one.

use alloc::vec::Vec;

messages! {
    /// A call's input. Its output is the last number, an `i128`.
    pub struct Sum {
        /// The first numbers.
        pub given: Vec<i128>,
        pub steps: Vec<Step>,
        /// Whether the steps run within `finish`.
        pub scripted: bool,
    }

    /// Operands are places in the list. A condition is that a number is positive.
    pub enum Step {
        Add(u16, u16),
        Sub(u16, u16),
        Min(u16, u16),
        Max(u16, u16),
        MulDiv { a: u16, b: u16, divisor: u16, up: bool },
        /// 1, 2 and 4 for below, equal and not at most.
        Compare(u16, u16),
        /// Through a field of type `i64`.
        Narrow(u16),
        /// Stores a pair of numbers, and gives the difference of the pair that was stored before.
        Swap(u16, u16),
        /// The one step or the other.
        Either { condition: u16, steps: Vec<Step> },
        /// Twice the number in plain code if it is positive, and otherwise itself.
        Rarely(u16),
        /// The number, if it is positive. Otherwise the call aborts.
        Require(u16),
        /// 1 if so much could be taken from the sender, and otherwise 0.
        TryTake(u16),
        /// A mistake in a script: it looks at a value.
        Look(u16),
        /// Another: it reads the program's cash plainly.
        Cash,
        /// A field that gets the number, and then a plain 7 if that is positive.
        Put(u16),
    }
}
