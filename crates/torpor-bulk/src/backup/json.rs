//! How a backup's JSON holds timestamps and keys.

/// Timestamps exceed 2^53, so they are strings.
pub(super) mod decimal {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};
    use torpor_client::Timestamp;

    pub fn serialize<S: Serializer>(timestamp: &Timestamp, output: S) -> Result<S::Ok, S::Error> {
        output.collect_str(timestamp)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Timestamp, D::Error> {
        String::deserialize(input)?.parse().map(Timestamp).map_err(D::Error::custom)
    }
}

pub(super) mod optional_decimal {
    use serde::{Deserializer, Serialize, Serializer};
    use torpor_client::Timestamp;

    pub fn serialize<S: Serializer>(
        value: &Option<Timestamp>,
        output: S,
    ) -> Result<S::Ok, S::Error> {
        value.map(|timestamp| timestamp.to_string()).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Timestamp>, D::Error> {
        super::decimal::deserialize(input).map(Some)
    }
}

pub(super) mod optional_base64 {
    use base64::prelude::{BASE64_STANDARD, Engine};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};
    use torpor_client::Key;

    pub fn serialize<S: Serializer>(key: &Option<Key>, output: S) -> Result<S::Ok, S::Error> {
        key.as_ref().map(|key| BASE64_STANDARD.encode(key)).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<Option<Key>, D::Error> {
        let bytes = BASE64_STANDARD.decode(String::deserialize(input)?);
        bytes.map(|bytes| Some(bytes.into())).map_err(D::Error::custom)
    }
}
