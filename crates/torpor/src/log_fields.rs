//! Keeps each event of the text log on one line, so that no user's text in it can pass for another event.

use std::fmt;

use tracing_subscriber::field::RecordFields;
use tracing_subscriber::fmt::FormatFields;
use tracing_subscriber::fmt::format::{DefaultFields, Writer};

/// The default format, with control characters and line separators escaped.
pub struct SingleLineFields;

impl<'writer> FormatFields<'writer> for SingleLineFields {
    fn format_fields<R: RecordFields>(
        &self,
        mut writer: Writer<'writer>,
        fields: R,
    ) -> fmt::Result {
        let mut text = String::new();
        DefaultFields::new().format_fields(Writer::new(&mut text), fields)?;
        text.chars().try_for_each(|character| {
            match character.is_control() || matches!(character, '\u{2028}' | '\u{2029}') {
                true => write!(writer, "{}", character.escape_default()),
                false => writer.write_char(character),
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Seek};
    use std::sync::Arc;

    use super::*;

    #[test]
    fn newline_in_a_message_or_a_field_starts_no_line() {
        let file = Arc::new(tempfile::tempfile().unwrap());
        let builder = tracing_subscriber::fmt().fmt_fields(SingleLineFields);
        let text = "a\r\nINFO audit";
        tracing::subscriber::with_default(builder.with_writer(file.clone()).finish(), || {
            tracing::warn!(url = %text, "invalid URL {text}");
        });
        let mut log = String::new();
        (&*file).rewind().and_then(|()| (&*file).read_to_string(&mut log)).unwrap();
        assert_eq!(log.lines().count(), 1, "{log}");
        assert_eq!(log.matches(r"a\r\nINFO audit").count(), 2, "{log}");
    }
}
