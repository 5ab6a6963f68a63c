//! Numbers and conditions whose values may be known only when the call settles.

use super::builder::{self, NUM_BYTES, builder};
use crate::math::{MILLION, Round};
use core::ops::{Add, AddAssign, BitAnd, BitOr, Mul, Not, Sub, SubAssign};
use kestrel_abi::script::Code;

/// An `i128`. Arithmetic on it reverts the call if it overflows. Plain integers turn into one.
#[derive(Clone, Copy)]
pub struct Num(pub(super) u32);

/// A condition.
#[derive(Clone, Copy)]
pub struct Bool(pub(super) Num);

#[inline(never)]
pub(super) fn step(code: Code, a: u32, b: u32, c: u32) -> Num {
    builder().compute(code, a, b, c)
}

#[inline(never)]
fn constant(low: u64, high: i64) -> Num {
    let at = builder().claim(NUM_BYTES);
    builder().write(at, [low, high as u64]);
    Num(at)
}

impl Num {
    /// Its value. Ahead of time that aborts, so look only under [`super::rarely`].
    pub fn get(self) -> i128 {
        self.known()
            .unwrap_or_else(|| crate::abort("in `finish`, look at values only under `rarely`"))
    }

    /// Its value, except ahead of time.
    pub fn known(self) -> Option<i128> {
        (!builder().is_deferred()).then(|| builder().read(self.0))
    }

    /// The smaller.
    #[inline]
    pub fn min(self, other: impl Into<Self>) -> Self {
        step(Code::Min, self.0, other.into().0, 0)
    }

    /// The larger.
    #[inline]
    pub fn max(self, other: impl Into<Self>) -> Self {
        step(Code::Max, self.0, other.into().0, 0)
    }

    /// `self × by / divisor`, exact through 256 bits.
    #[inline]
    pub fn mul_div(self, by: impl Into<Self>, divisor: impl Into<Self>, round: Round) -> Self {
        let code = if round == Round::Up { Code::MulDivUp } else { Code::MulDivDown };
        step(code, self.0, by.into().0, divisor.into().0)
    }

    /// `self × ppm / 1,000,000`.
    #[inline]
    pub fn ppm(self, ppm: impl Into<Self>, round: Round) -> Self {
        self.mul_div(ppm, MILLION, round)
    }

    /// `self < other`.
    #[inline]
    pub fn below(self, other: impl Into<Self>) -> Bool {
        Bool(step(Code::Less, self.0, other.into().0, 0))
    }

    /// `self <= other`.
    #[inline]
    pub fn at_most(self, other: impl Into<Self>) -> Bool {
        Bool(step(Code::AtMost, self.0, other.into().0, 0))
    }

    /// `self > other`.
    #[inline]
    pub fn above(self, other: impl Into<Self>) -> Bool {
        other.into().below(self)
    }

    /// `self >= other`.
    #[inline]
    pub fn at_least(self, other: impl Into<Self>) -> Bool {
        other.into().at_most(self)
    }

    /// `self == other`.
    #[inline]
    pub fn equals(self, other: impl Into<Self>) -> Bool {
        Bool(step(Code::Equal, self.0, other.into().0, 0))
    }
}

impl Bool {
    /// Its value. See [`Num::get`].
    pub fn get(self) -> bool {
        self.0.get() != 0
    }

    /// The one if it holds, and otherwise the other. Both have been worked out.
    #[inline]
    pub fn select(self, then: impl Into<Num>, otherwise: impl Into<Num>) -> Num {
        let (then, otherwise) = (then.into(), otherwise.into());
        if then.0 == otherwise.0 { then } else { step(Code::Select, self.0.0, then.0, otherwise.0) }
    }
}

macro_rules! from_integers {
    ($($integer:ty)*) => {$(
        impl From<$integer> for Num {
            #[inline(always)]
            fn from(value: $integer) -> Self {
                match i128::from(value) {
                    0 => Self(builder::ZERO),
                    1 => Self(builder::ONE),
                    value => constant(value as u64, (value >> 64) as i64),
                }
            }
        }
    )*};
}
from_integers!(i128 i64 i32 u64 u32 u16);

impl From<bool> for Bool {
    fn from(value: bool) -> Self {
        Self(u32::from(value).into())
    }
}

macro_rules! operators {
    ($($type:ident $trait:ident $method:ident |$a:ident, $b:ident| $result:expr;)*) => {$(
        impl<T: Into<$type>> $trait<T> for $type {
            type Output = Self;
            #[inline]
            fn $method(self, other: T) -> Self {
                let ($a, $b): (Self, Self) = (self, other.into());
                $result
            }
        }
    )*};
}
operators! {
    Num Add add |a, b| step(Code::Add, a.0, b.0, 0);
    Num Sub sub |a, b| step(Code::Sub, a.0, b.0, 0);
    Num Mul mul |a, b| a.mul_div(b, 1, Round::Down);
    Bool BitAnd bitand |a, b| Self(a.0.min(b.0));
    Bool BitOr bitor |a, b| Self(a.0.max(b.0));
}

impl<T: Into<Num>> AddAssign<T> for Num {
    fn add_assign(&mut self, other: T) {
        *self = *self + other;
    }
}

impl<T: Into<Num>> SubAssign<T> for Num {
    fn sub_assign(&mut self, other: T) {
        *self = *self - other;
    }
}

impl Not for Bool {
    type Output = Self;
    fn not(self) -> Self {
        self.0.equals(0)
    }
}

/// Some [`Num`]s, which a branch can give and storage can hold. [`crate::values`] declares a struct of them.
pub trait Values: Copy {
    /// All zero.
    const ZERO: Self;
    /// How many.
    const COUNT: u32;
    /// Combines each with its like, in order.
    fn zip(self, other: Self, with: &mut impl FnMut(Num, Num) -> Num) -> Self;
}

impl Values for Num {
    const ZERO: Self = Self(builder::ZERO);
    const COUNT: u32 = 1;
    #[inline(always)]
    fn zip(self, other: Self, with: &mut impl FnMut(Num, Num) -> Num) -> Self {
        with(self, other)
    }
}

impl Values for Bool {
    const ZERO: Self = Self(Num::ZERO);
    const COUNT: u32 = 1;
    #[inline(always)]
    fn zip(self, other: Self, with: &mut impl FnMut(Num, Num) -> Num) -> Self {
        Self(with(self.0, other.0))
    }
}

macro_rules! tuples {
    ($(($($name:ident $place:tt),*))*) => {$(
        #[allow(unused_variables, clippy::unused_unit, reason = "for the empty tuple")]
        impl<$($name: Values),*> Values for ($($name,)*) {
            const ZERO: Self = ($($name::ZERO,)*);
            const COUNT: u32 = 0 $(+ $name::COUNT)*;
            #[inline(always)]
            fn zip(self, other: Self, with: &mut impl FnMut(Num, Num) -> Num) -> Self {
                ($(self.$place.zip(other.$place, with),)*)
            }
        }
    )*};
}
tuples!(() (A 0, B 1) (A 0, B 1, C 2));

/// Declares structs whose fields are all [`Values`](crate::script::Values), and so are they.
#[macro_export]
macro_rules! values {
    ($($(#[$about:meta])* $seen:vis struct $name:ident {
        $($(#[$field_about:meta])* $field_seen:vis $field:ident: $type:ty),* $(,)?
    })*) => {$(
        $(#[$about])*
        #[derive(Clone, Copy)]
        $seen struct $name {
            $($(#[$field_about])* $field_seen $field: $type),*
        }

        impl $crate::script::Values for $name {
            const ZERO: Self = Self { $($field: <$type as $crate::script::Values>::ZERO),* };
            const COUNT: u32 = 0 $(+ <$type as $crate::script::Values>::COUNT)*;
            #[inline(always)]
            fn zip(
                self,
                other: Self,
                with: &mut impl FnMut($crate::script::Num, $crate::script::Num) -> $crate::script::Num,
            ) -> Self {
                Self { $($field: $crate::script::Values::zip(self.$field, other.$field, with)),* }
            }
        }
    )*};
}
