//! The arithmetic of an atomic add. A counter is a signed 64-bit integer in decimal text.

use serde::{Deserialize, Serialize};

use crate::error::abbreviate_key;
use crate::{Error, Value};

/// What an add does to its key. `min` and `max` are inclusive bounds of the result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Increment {
    pub delta: i64,
    pub min: Option<i64>,
    pub max: Option<i64>,
}

/// Why an add has written nothing. `actual` is the key's value before the add.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AddFailure {
    OutOfBounds { actual: i64 },
    Overflow { actual: i64 },
    NotInteger,
}

/// An absent key counts as 0.
pub fn parse_counter(value: Option<&Value>) -> Result<i64, AddFailure> {
    let Some(value) = value else { return Ok(0) };
    str::from_utf8(value).ok().and_then(|text| text.parse().ok()).ok_or(AddFailure::NotInteger)
}

pub fn format_counter(value: i64) -> Value {
    value.to_string().into()
}

impl From<i64> for Increment {
    fn from(delta: i64) -> Self {
        Self { delta, min: None, max: None }
    }
}

impl Increment {
    pub fn validate(self) -> Result<(), Error> {
        match (self.min, self.max) {
            (Some(min), Some(max)) if min > max => {
                Err(Error::InvalidArgument(format!("min {min} of an add is above its max {max}")))
            }
            _ => Ok(()),
        }
    }

    pub fn apply_to(self, actual: i64) -> Result<i64, AddFailure> {
        let sum = i128::from(actual) + i128::from(self.delta);
        if self.min.is_some_and(|min| sum < min.into())
            || self.max.is_some_and(|max| sum > max.into())
        {
            return Err(AddFailure::OutOfBounds { actual });
        }
        sum.try_into().map_err(|_| AddFailure::Overflow { actual })
    }

    /// Returns the increment that equals this one followed by `next`, or `None` if a field overflows.
    pub fn combine_with(self, next: Self) -> Option<Self> {
        let shift_bound =
            |bound: Option<i64>| bound.map(|it| i128::from(it) + i128::from(next.delta));
        let min = shift_bound(self.min).filter(|min| *min >= i64::MIN.into());
        let max = shift_bound(self.max).filter(|max| *max <= i64::MAX.into());
        let [min, max] = [min, max].map(|bound| bound.map(i64::try_from).transpose());
        Some(Self {
            delta: self.delta.checked_add(next.delta)?,
            min: min.ok()?.max(next.min),
            max: max.ok()?.into_iter().chain(next.max).min(),
        })
    }
}

impl AddFailure {
    pub fn to_error(self, key: &[u8]) -> Error {
        let key = abbreviate_key(key);
        match self {
            Self::OutOfBounds { actual } => Error::OutOfBounds(format!(
                "key \"{key}\" has the value {actual}, so the result of the add is outside its min \
                 and max; nothing was written"
            )),
            Self::Overflow { actual } => Error::InvalidArgument(format!(
                "key \"{key}\" has the value {actual}, so the add overflows a signed 64-bit integer; \
                 nothing was written"
            )),
            Self::NotInteger => Error::InvalidArgument(format!(
                "cannot add to key \"{key}\", whose value is not a signed 64-bit integer in decimal \
                 text; nothing was written"
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_decimal_integers_and_absent_keys_are_counters() {
        assert_eq!(parse_counter(None), Ok(0));
        assert_eq!(parse_counter(Some(&format_counter(i64::MIN))), Ok(i64::MIN));
        for value in [&b""[..], b" 1", b"1.0", b"9223372036854775808", b"\xff"] {
            assert_eq!(parse_counter(Some(&Value::from(value))), Err(AddFailure::NotInteger));
        }
    }

    #[test]
    fn bound_takes_precedence_over_overflow() {
        let (actual, unbounded) = (i64::MAX, Increment::from(1));
        assert_eq!(unbounded.apply_to(actual), Err(AddFailure::Overflow { actual }));
        let bounded = Increment { max: Some(actual), ..unbounded };
        assert_eq!(bounded.apply_to(actual), Err(AddFailure::OutOfBounds { actual }));
        assert_eq!(bounded.apply_to(actual - 1), Ok(actual));
    }

    #[test]
    fn combined_increment_equals_its_parts_in_sequence() {
        let bounds = [None, Some(-2), Some(0), Some(3)];
        let increments = [-3, 0, 2]
            .map(|delta| bounds.map(|min| bounds.map(|max| Increment { delta, min, max })));
        let increments = increments.as_flattened().as_flattened();
        for (first, second) in
            increments.iter().flat_map(|it| increments.iter().map(move |next| (*it, *next)))
        {
            let combined = first.combine_with(second).unwrap();
            for actual in -8..8 {
                let expected = first.apply_to(actual).and_then(|sum| second.apply_to(sum));
                assert_eq!(combined.apply_to(actual).ok(), expected.ok(), "{first:?} {second:?}");
            }
        }
    }
}
