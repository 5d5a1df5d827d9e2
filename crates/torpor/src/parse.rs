//! Parsers of what users type: durations, timestamps, paths, keys and values.

use std::ffi::OsString;
use std::io::Read;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::{
    OsStringValueParser, PathBufValueParser, PossibleValuesParser, TypedValueParser,
};
use torpor_client::{Error, Key, Priority, Timestamp};

/// Parses `250ms`, `2s`, `1m 30s` and so on. Only `0` needs no unit.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    humantime::parse_duration(text).map_err(|cause| match text.parse::<f64>() {
        Ok(0.0..) => format!("expected a unit, as in {text}s, {text}m, {text}h or {text}d"),
        _ => format!("{cause}; expected a duration such as 500ms or 10s"),
    })
}

pub fn create_priority_parser() -> impl TypedValueParser<Value = Priority> {
    PossibleValuesParser::new(["foreground", "background"]).try_map(|name| name.parse())
}

/// Parses the length of a measurement.
pub fn parse_period(text: &str) -> Result<Duration, String> {
    let bounds = Duration::from_millis(1)..=Duration::from_secs(30 * 24 * 3600);
    let period = Some(parse_duration(text)?).filter(|period| bounds.contains(period));
    period.ok_or_else(|| "expected a duration from 1ms to 30days".into())
}

/// Parses a decimal timestamp, or an RFC 3339 time as the first timestamp of its millisecond.
pub fn parse_timestamp(text: &str) -> Result<Timestamp, String> {
    if let Ok(number) = text.parse() {
        return Ok(Timestamp(number));
    }
    let time: jiff::Timestamp = text.parse().map_err(|_| {
        "expected a decimal timestamp, or an RFC 3339 time with an offset such as \
         2027-01-07T12:00:00Z"
    })?;
    let physical_ms =
        u64::try_from(time.as_millisecond()).map_err(|_| "the time is before 1970")?;
    Ok(Timestamp::from_physical_ms(physical_ms))
}

/// Returns a parser that takes an argument's bytes, which need not be UTF-8.
pub fn create_bytes_parser() -> impl TypedValueParser<Value = Key> {
    OsStringValueParser::new().map(|argument: OsString| Key::from(argument.into_vec()))
}

/// Returns a parser that refuses a URL in place of a path.
pub fn create_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| torpor_files::check_local_path(&path).map(|()| path))
}

/// Is [`create_path_parser`] for a backup, which can also be in a bucket.
pub fn create_location_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new()
        .try_map(|path| torpor_bulk::check_backup_location(&path).map(|()| path))
}

/// Reads all of `input`, and refuses it as soon as it passes `max_bytes`.
pub fn read_bounded(input: impl Read, subject: &str, max_bytes: usize) -> anyhow::Result<Vec<u8>> {
    let mut contents = Vec::new();
    if let Err(error) = input.take(max_bytes as u64 + 1).read_to_end(&mut contents) {
        anyhow::bail!("cannot read {subject}: {error}");
    }
    if contents.len() > max_bytes {
        let message = format!("the size of {subject} is above the limit of {max_bytes} bytes");
        return Err(Error::TooLarge(message).into());
    }
    Ok(contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn durations_need_a_unit() {
        for text in ["1500ms", "1.5s", "1s 500ms"] {
            assert_eq!(parse_duration(text), Ok(Duration::from_millis(1500)), "{text}");
        }
        for text in ["24", "1.5", "1e3"] {
            assert!(parse_duration(text).unwrap_err().contains("expected a unit"), "{text}");
        }
        assert!(parse_duration("1h 30").is_err());
        assert_eq!(parse_duration("0"), Ok(Duration::ZERO));
        assert!(parse_duration("-1").is_err() && parse_duration("soon").is_err());
    }

    #[test]
    fn spellings_of_one_time_give_one_timestamp() {
        let expected = Timestamp::from_physical_ms(1_799_323_200_000);
        for text in
            ["2027-01-07T12:00:00Z", "2027-01-07 13:00:00+01:00", "2027-01-07t12:00:00.000z"]
        {
            assert_eq!(parse_timestamp(text), Ok(expected), "{text}");
        }
        assert_eq!(parse_timestamp(&expected.to_string()), Ok(expected));
        assert!(parse_timestamp("2027-01-07T12:00:00").unwrap_err().contains("offset"));
    }
}
