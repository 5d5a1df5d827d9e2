use proptest::prelude::*;

use super::*;

type Rows = Vec<(Vec<u8>, Vec<u8>)>;

fn parse_with(input: &[u8], options: &InputOptions) -> Result<Rows, String> {
    let read_rows = || {
        let mut reader = RowReader::open(input, options, &mut Vec::new())?;
        let mut rows = Rows::new();
        while let Some(put) = reader.read_row()? {
            rows.push((put.key().to_vec(), put.value().unwrap().to_vec()));
        }
        anyhow::Ok(rows)
    };
    read_rows().map_err(|error| format!("{error:#}"))
}

fn parse(input: impl AsRef<[u8]>) -> Result<Rows, String> {
    parse_with(input.as_ref(), &InputOptions::default())
}

fn build_expected_rows() -> Result<Rows, String> {
    Ok(vec![("a".into(), "1".into()), ("é".into(), "x y".into())])
}

#[test]
fn files_as_people_save_them_give_the_same_rows() {
    for input in [
        "key,value\na,1\né,x y\n",
        "\u{feff}Key;VALUE\r\na;1\r\n;\r\n\r\né;\"x y\"",
        "key\tvalue\ra\t1\ré\tx y\r",
        "sep=|\nShipments, \"January\n\nkey|value\na|1\né|x y\n",
        "\"Ship\ndate\",key,value,\"Weight\r\n(kg)\"\r\nd,a,1,\r\nd,é,x y,\r\n",
        "Title\nid,\"Ship\ndate\",key,value,note\n1,d,a,1,\n2,d,é,x y,\n",
        "key, value\na, 1\né , x y\n  \n",
        ",note,value,key,\n0,n,1,a,\n1,,x y,é,\n",
        "Key,Value,KeyBase64,Value Base64\na,,,MQ==\n,x y,w6k=,\n",
        "key,value,key_base64,value_base64\na,,,MQ==\n,x y,w6k=,\n",
        "\u{feff}{\"key\":\"a\",\"value\":\"1\"}\r\n\r\n {\"Value\":\"x y\",\"Key\":\"\\u00e9\",\"store_id\":4}",
    ] {
        assert_eq!(parse(input), build_expected_rows(), "{input:?}");
    }
}

#[test]
fn other_encodings_need_a_byte_order_mark_or_the_option() {
    let utf16 = "\u{feff}key,value\na,1\né,x y\n".encode_utf16().flat_map(u16::to_le_bytes);
    assert_eq!(parse(Vec::from_iter(utf16)), build_expected_rows());
    let latin1 = b"key,value\na,1\n\xe9,x y\n";
    assert!(parse(latin1).unwrap_err().starts_with("line 3: byte 0xe9 is not valid UTF-8"));
    let options = InputOptions { encoding: Some("latin1".into()), ..Default::default() };
    assert_eq!(parse_with(latin1, &options), build_expected_rows());
}

fn name_fields(key_name: &str, value_name: &str) -> InputOptions {
    let (key_names, value_name) = (vec![key_name.into()], Some(value_name.into()));
    let fields = FieldOptions { key_names, value_name, ..Default::default() };
    InputOptions { fields, ..Default::default() }
}

#[test]
fn columns_can_have_other_names_or_none() {
    let parse_csv = |input: &str, csv| {
        parse_with(input.as_bytes(), &InputOptions { csv, ..Default::default() })
    };
    assert_eq!(
        parse_with("id,status\na,1\né,x y\n".as_bytes(), &name_fields("ID", "status")),
        build_expected_rows()
    );
    let headerless = CsvOptions { is_headerless: true, ..Default::default() };
    assert_eq!(parse_csv("a,1\né,x y\n", headerless), build_expected_rows());
}

#[test]
fn csv_options_for_json_lines_are_applied_or_reported() {
    const ROW: &[u8] = br#"{"key":"a","value":"b"}"#;
    let count_notices = |input: &[u8], csv| {
        let (options, mut notices) = (InputOptions { csv, ..Default::default() }, Vec::new());
        RowReader::open(input, &options, &mut notices).map(|_| notices.len())
    };
    for (key_name, value_name, key, value) in
        [("value", "key", "b", "a"), ("key", "key", "a", "a"), ("Key", "value_base64", "a", "b")]
    {
        let options = name_fields(key_name, value_name);
        assert_eq!(parse_with(ROW, &options), Ok(vec![(key.into(), value.into())]));
        assert_eq!(parse_with(b"\n", &options), Ok(Vec::new()));
    }
    for (csv, expected_count) in [
        (CsvOptions::default(), 0),
        (CsvOptions { delimiter: Some(b';'), ..Default::default() }, 1),
        (CsvOptions { is_headerless: true, ..Default::default() }, 1),
    ] {
        assert_eq!(count_notices(ROW, csv).unwrap(), expected_count);
    }
}

#[test]
fn malformed_row_is_refused_with_its_line_number() {
    let oversized_value = format!("key,value\na,{}\n", "v".repeat(MAX_VALUE_BYTES + 1));
    let endless_row = format!("key,value\na,\"{}", "v\n".repeat(MAX_ROW_TEXT_BYTES));
    for (input, expected) in [
        (
            "title\r\nkey,value\r\na,\"1\r\n2\"\r\n\r\nb,1,5\r\n",
            "line 6: the row has 3 field(s), but the table has 2 columns",
        ),
        ("value,,key\n1,5,a\n", "line 2: field 2 belongs to no named column"),
        ("key_base64,,key,value\n,5,a,1\n", "line 2: field 2 belongs to no named column"),
        ("key,value\na\n", "line 2: the row has 1 field(s)"),
        ("key,value\n,1\n", "line 2: key is empty"),
        ("key,value\na,\"1\nb,2\n", "line 2: field 2 has no closing quote"),
        ("key,value\na,\"1\nb,\"2\"\n", "line 2: field 2 has no closing quote"),
        ("key,value\na,1\nkey,value\n", "line 3: the row repeats the header"),
        ("key,value,note\nkey,comment,value\n", "line 2: the row repeats the header"),
        ("key,value,note\nid,key,value\n", "line 2: the row repeats the header"),
        ("id,key,value\nkey,value,note\n", "line 2: the row repeats the header"),
        ("key,value,site,owner\nsite,owner,key,value\n", "line 2: the row repeats the header"),
        ("key,value,site\nid,site,key,value\n", "line 2: the row repeats the header"),
        ("key,value\nkey,value_base64\n", "line 2: the row repeats the header"),
        ("key,value\na,1\nValue,Key\n", "line 3: the row repeats the header"),
        ("key,value,Ü\na,1,n\nkey,value,Ü\n", "line 3: the row repeats the header"),
        ("key,value,key_base64,value_base64\nkey,value\n", "line 2: the row repeats the header"),
        ("Export of id,key,value\nkey,value\na,1\n", "line 2: the row repeats the header"),
        ("Export of id,key,value\nid,key,value\n1,a,1\n", "line 2: the row repeats the header"),
        ("key,value\n\u{feff}\"key\",\"value\"\n", "line 2: the row begins with a byte-order"),
        ("key,value,\"a\nb\"\n,1,\n", "line 3: key is empty"),
        ("key,value_base64\na,!\n", "line 2: value_base64 is not valid base64"),
        ("key,value,value\n", "the header has two columns"),
        ("a,1\nb,2\n", "the first 20 lines have no CSV header"),
        (&oversized_value, "line 2: value size in bytes"),
        (&endless_row, "line 2: the row is longer than"),
        ("\n{\"key\":\"a\",\"value\":null}", "line 2: the row has no value"),
        ("{\"key\":\"a\",\"value\":1}", "line 1: invalid type: integer `1`"),
        ("{\"key\":\"a\",\"value\":\"\"}\n{\"key\":\"a\",\"val", "line 2: EOF while parsing"),
        ("{\"key\":\"a\",\"value\":\"1\"}\r{}", "line 1: the lines end with CR alone"),
        ("[{\"key\":\"a\",\"value\":\"1\"}]", "line 1: the line is not a JSON object"),
    ] {
        let error = parse(input).unwrap_err();
        assert!(error.starts_with(expected), "{error:?} does not start with {expected:?}");
    }
}

#[test]
fn malformed_text_of_any_encoding_is_refused_with_its_line_number() {
    let options = InputOptions { encoding: Some("shift_jis".into()), ..Default::default() };
    let utf16 = Vec::from_iter("\u{feff}key,value\na,".encode_utf16().flat_map(u16::to_le_bytes));
    for result in [
        parse_with(b"key,value\na,Malm\xf6\n", &options),
        parse([&utf16[..], b"\x00\xd8\n\x00"].concat()),
        parse([&utf16[..], b"1"].concat()),
    ] {
        assert!(result.unwrap_err().starts_with("line 2: the text is not valid"));
    }
    let value = "\u{fffd}\u{1f69a}".repeat(PREAMBLE_BYTES);
    let input = utf16.into_iter().chain(value.encode_utf16().flat_map(u16::to_le_bytes));
    assert!(parse(Vec::from_iter(input)) == Ok(vec![("a".into(), value.into())]));
}

#[test]
fn delimiter_without_a_header_is_recognized_or_requested() {
    let csv = CsvOptions { is_headerless: true, ..Default::default() };
    let options = InputOptions { csv, ..Default::default() };
    for (input, value) in [("a\tx\n", "x"), (";\na;\"1,5\"\n", "1,5"), ("a,x|y\n", "x|y")] {
        assert_eq!(parse_with(input.as_bytes(), &options), Ok(vec![("a".into(), value.into())]));
    }
    for (input, expected) in [
        ("a\tOslo, Norway\n", "line 1: the delimiter can be '\\t' or ','"),
        ("\na;1,5\n", "line 2: the delimiter can be ';' or ','"),
        ("a,1\nb,2,\n", "line 2: the row has 3 field(s), but the table has 2 columns"),
        ("Meier, Eva;6\n", "line 1: the delimiter can be ',' or ';'"),
        ("a,1;2\n\u{feff}b,2\n", "line 2: the row begins with a byte-order mark"),
        ("a\0,\0x\0", "line 1: the text has a zero byte"),
    ] {
        let error = parse_with(input.as_bytes(), &options).unwrap_err();
        assert!(error.starts_with(expected), "{error:?} does not start with {expected:?}");
    }
}

#[test]
fn row_with_another_field_count_than_the_header_is_refused() {
    let long_rows = format!("a,{},n\nb,2,n,", "v".repeat(PREAMBLE_BYTES));
    for (header, rows, line_number, field_count) in [
        ("site,key,value,note", "b,2,n", 2, 3),
        ("key,value,note", "a,1", 2, 2),
        ("key,value,note", "a,1,n\nb,2", 3, 2),
        ("key,value,note", "a,1,250.00,", 2, 4),
        ("key,value,note", &long_rows, 3, 4),
        ("key,value,", "a,1", 2, 2),
        ("key,value", "a,1\nb,2,,", 3, 4),
        ("key,value,key_base64,value_base64", "a,1", 2, 2),
    ] {
        for (delimiter, ending) in [(",", ""), (",", "\n"), (";", "\r\n"), ("\t", "\n")] {
            let input = format!("{header}\n{rows}{ending}").replace(',', delimiter);
            let expected = format!("line {line_number}: the row has {field_count} field(s)");
            assert!(parse(&input).is_err_and(|error| error.starts_with(&expected)), "{input:.80}");
        }
    }
}

#[test]
fn later_row_rules_out_a_semicolon_as_the_delimiter() {
    let csv = CsvOptions { is_headerless: true, ..Default::default() };
    let options = InputOptions { csv, ..Default::default() };
    for (row, value) in [("\"b\",z\n", "z"), ("\"b\",x;y\n", "x;y"), ("b,z", "z")] {
        let expected = vec![("a".into(), "x;y".into()), ("b".into(), value.into())];
        assert_eq!(parse_with(format!("a,x;y\n{row}").as_bytes(), &options), Ok(expected));
    }
}

#[test]
fn column_names_are_data_in_an_export() {
    let rows = parse([csv::HEADER, "key,value,,\nvalue,key,,\n"].concat());
    assert_eq!(rows, Ok(vec![("key".into(), "value".into()), ("value".into(), "key".into())]));
}

#[test]
fn row_that_would_be_accepted_as_a_header_is_refused() {
    for header in
        ["site,owner,key,value", "line1,Site,key,value", "id,2026,Key,VALUE", ",,key,value"]
    {
        let result = parse(format!("key,value,site,owner\n{header}\n"));
        let expected = "line 2: the row repeats the header";
        assert!(result.is_err_and(|error| error.starts_with(expected)), "{header}");
    }
}

#[test]
fn quote_after_a_space_is_refused() {
    for input in ["key, value\na, \"Oslo\"\n", "key,value,note\na, \"Oslo, Norway\"\n"] {
        assert!(parse(input).unwrap_err().starts_with("line 2: field 2 has a space before"));
    }
}

#[test]
fn truncated_export_gives_no_wrong_row() {
    let rows: Rows = [("a", "x, \"y\""), ("b", "=1+1+1+1"), ("=c", "plain"), ("=d", "=2")]
        .map(|(key, value)| (key.into(), value.into()))
        .into();
    for format in [Format::Csv, Format::JsonLines] {
        let mut text = format.get_header().as_bytes().to_vec();
        rows.iter()
            .for_each(|(key, value)| format.append_row(&mut text, key, value, None).unwrap());
        for length in 0..text.len() {
            let parsed_rows = parse(&text[..length]).unwrap_or_default();
            assert!(rows.starts_with(&parsed_rows), "{}", text[..length].escape_ascii());
        }
    }
}

#[test]
fn csv_export_holds_no_formula() {
    let mut output = Vec::new();
    Format::Csv.append_row(&mut output, b"=1+1", b"-2.5", None).unwrap();
    Format::Csv.append_row(&mut output, b"a;=1", b"\xf8", None).unwrap();
    assert_eq!(str::from_utf8(&output), Ok(",-2.5,PTErMQ==,\n\"a;=1\",,, +A==\n"));
}

fn generate_bytes(min_length: usize) -> impl Strategy<Value = Vec<u8>> {
    let text = proptest::string::string_regex(&format!(
        "[ ,;\"\r\n\t=a\u{a0}\u{feff}-]{{{min_length},6}}"
    ));
    prop_oneof![
        text.unwrap().prop_map(String::into_bytes),
        prop::collection::vec(any::<u8>(), min_length..6)
    ]
}

proptest! {
    #[test]
    fn any_rows_survive_the_round_trip(rows in prop::collection::vec((generate_bytes(1), generate_bytes(0)), 0..8)) {
        for format in [Format::Csv, Format::JsonLines] {
            let mut text = format.get_header().as_bytes().to_vec();
            rows.iter().for_each(|(key, value)| format.append_row(&mut text, key, value, None).unwrap());
            prop_assert_eq!(parse(text), Ok(rows.clone()));
        }
    }
}

#[test]
fn separator_line_without_a_header_names_the_delimiter() {
    let csv = CsvOptions { is_headerless: true, ..Default::default() };
    let options = InputOptions { csv, ..Default::default() };
    for (input, key, value) in [
        ("\u{feff}sep=;\r\na;1,5\r\n", "a", "1,5"),
        ("SEP=,\na,1;5\n", "a", "1;5"),
        ("sep=,1\n", "sep=", "1"),
        ("\"sep=\",\n", "sep=", ""),
    ] {
        assert_eq!(parse_with(input.as_bytes(), &options), Ok(vec![(key.into(), value.into())]));
    }
    let error = parse_with(b"sep=;\r\n;1\r\n", &options).unwrap_err();
    assert!(error.starts_with("line 2: key is empty"), "{error}");
}

fn parse_fields(input: &str, key_names: &[&str], value_name: Option<&str>) -> Result<Rows, String> {
    let fields = FieldOptions {
        key_names: key_names.iter().map(|&name| name.into()).collect(),
        key_prefix: "s/".into(),
        value_name: value_name.map(Into::into),
        ..FieldOptions::default()
    };
    parse_with(input.as_bytes(), &InputOptions { fields, ..InputOptions::default() })
}

#[test]
fn whole_csv_row_becomes_a_json_object_of_strings() {
    let value = r#"{"Port":"Oslo","id":"007","country":"ID","note":"a \"b\"\n"}"#;
    for input in [
        "Port,id,country,note\nOslo,007,ID,\"a \"\"b\"\"\n\"\n",
        "\u{feff}Shipments\r\n\r\n;Port;id;country;note;\r\n0;Oslo;007;ID;\"a \"\"b\"\"\n\";\r\n;;;;;\r\n",
        "Port , id, country,note\nOslo , 007, ID,\"a \"\"b\"\"\n\"",
    ] {
        for (key_names, key) in [(&["id"][..], "s/007"), (&["ID", "port"], "s/007/Oslo")] {
            let expected = Ok(vec![(key.into(), value.into())]);
            assert_eq!(parse_fields(input, key_names, None), expected, "{input:?}");
        }
    }
}

#[test]
fn named_json_fields_keep_their_text() {
    let line =
        r#"{"Id": 123456789012345678901, "port": "\u00e9/x", "cargo": {"kg": 1.50}, "note": "a"}"#;
    for (value_name, value) in
        [(None, line), (Some("cargo"), r#"{"kg": 1.50}"#), (Some("note"), "a")]
    {
        let actual = parse_fields(&format!("\u{feff} {line}\r\n\r\n"), &["id", "port"], value_name);
        assert_eq!(actual, Ok(vec![("s/123456789012345678901/é/x".into(), value.into())]));
    }
}

#[test]
fn ambiguous_or_missing_key_fields_are_refused() {
    for (input, expected) in [
        ("a,b\n1/2,3\n", r#"the key field "a" contains '/'"#),
        ("a,b\n1,\n", r#"the key field "b" is empty"#),
        ("a,b,c,C\n1,2,3,4\n", r#"two columns named "c""#),
        ("a,b\n1,2\nb,a\n", "repeats the header"),
        ("a,c\n1,2\n", r#"the columns "a" and "b""#),
        (r#"{"a": 1, "b": null}"#, r#"no field "b""#),
        (r#"{"a": 1, "b": [2]}"#, "an object or an array"),
        (r#"{"a": 1, "b": 2, "a": 3}"#, r#"two fields named "a""#),
        (r#"{"a": "\ud800", "b": 2}"#, "unpaired surrogate"),
        (r#"{"a": 1, "b": 2} x"#, "trailing characters"),
    ] {
        let error = parse_fields(input, &["a", "b"], None).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn columns_without_a_header_are_named_by_number() {
    let parse_columns = |input: &str, key_names: &[&str], value_name: Option<&str>| {
        let fields = FieldOptions {
            key_names: key_names.iter().map(|name| name.to_string()).collect(),
            value_name: value_name.map(String::from),
            ..Default::default()
        };
        let csv = CsvOptions { is_headerless: true, ..Default::default() };
        parse_with(input.as_bytes(), &InputOptions { csv, fields, ..Default::default() })
    };
    for table in ["a\tb\t1\n", "\u{feff}\r\na;b;1\r\n\r\n", "a,\"b\",1", "sep=|\na|b|1\n"] {
        for (key_names, value_name, key, value) in [
            (&["1", "2"][..], Some("3"), "a/b", "1"),
            (&["3"], Some("1"), "1", "a"),
            (&["key"], Some("3"), "a", "1"),
            (&["2"], None, "b", r#"{"1":"a","2":"b","3":"1"}"#),
        ] {
            let expected = Ok(vec![(key.into(), value.into())]);
            assert_eq!(parse_columns(table, key_names, value_name), expected, "{table:?}");
        }
    }
    for (table, key_name, value_name, expected) in [
        ("a,b,1\n", "key", "value", "line 1: the row has 3 fields, and not just a key and a value"),
        ("a,b,1\n", "1", "value", "line 1: name the values with --value-column"),
        ("a,b\n", "2", "value", "line 1: name the values with --value-column"),
        ("a,b,1\n", "0", "3", "line 1: the row has no column \"0\""),
        ("a,b,1\n", "1", "4", "line 1: the row has no column \"4\""),
        ("a,b,1\n", "origin", "3", "line 1: the row has no column \"origin\""),
        ("a,b,1\nc,d\n", "1", "2", "line 2: the row has 2 field(s), but the table has 3 columns"),
    ] {
        let error = parse_columns(table, &[key_name], Some(value_name)).unwrap_err();
        assert!(error.starts_with(expected), "{error}");
    }
}
