//! The limits and the encoding of labels.

use baton_protocol::{
    Kind, LabelError, LabelParts, Name, Plan, Point, Priority, Spawn, Tags, Term, decode, encode,
};

fn name_in(bytes: impl AsRef<[u8]>) -> Option<String> {
    Name::in_bytes(bytes.as_ref()).map(|name| name.to_string())
}

#[test]
fn any_text_is_a_name_on_one_line_and_of_at_most_64_characters() {
    for kept in ["eVac 3", &"ж".repeat(64), &"消".repeat(24), "👩\u{200d}🚒 7"] {
        assert_eq!(name_in(kept).as_deref(), Some(kept));
    }
    assert_eq!(name_in(" Engine\r\n\t7\n").as_deref(), Some("Engine 7"));
    assert_eq!(name_in("ж".repeat(65)), Some("ж".repeat(63) + "…"));
}

#[test]
fn bytes_that_are_not_text_are_no_name() {
    for bytes in [&b""[..], b" \n", b"\xff\xfe", b"A\0\0\0", "\u{ffff}".as_bytes()] {
        assert_eq!(name_in(bytes), None);
    }
}

#[test]
fn text_past_a_limit_is_neither_parsed_nor_decoded() {
    assert_eq!("x".repeat(65).parse::<Name>(), Err(LabelError::Length { most: 64, given: 65 }));
    assert_eq!("x".repeat(33).parse::<Term>(), Err(LabelError::Length { most: 32, given: 33 }));
    assert_eq!("\x1b[2J".parse::<Name>(), Err(LabelError::Character('\x1b')));
    assert_eq!("a,b".parse::<Term>(), Err(LabelError::Character(',')));
    assert_eq!("1,2,3,4,5,6,7,8,9".parse::<Tags>(), Err(LabelError::TooManyTags));
    assert_eq!("8; 7,6,5,4,3,2,1,,1".parse::<Tags>().unwrap().to_list(), "1,2,3,4,5,6,7,8");
    assert_eq!("1".parse::<Priority>(), Err(LabelError::NoSuchPriority));

    assert_eq!(&*decode::<Name>(b"\x01ab").unwrap(), "ab");
    for bytes in [&b"\x01a\n"[..], b"\x01a\xff", &[64; 66]] {
        assert!(decode::<Name>(bytes).is_err());
    }
    assert_eq!(decode::<Tags>(b"\x02\0a\0b").unwrap().to_list(), "a,b");
    for bytes in [&b"\x02\0b\0a"[..], b"\x02\0a\0a", b"\x09\0a\0b\0c\0d\0e\0f\0g\0h\0i"] {
        assert!(decode::<Tags>(bytes).is_err());
    }
}

#[test]
fn a_spawn_has_one_encoding_which_without_a_label_is_that_of_format_8() {
    let (kind, at) = (Kind::Fire, Point { x: 1, y: 2 });
    let plain = Spawn::unlabelled(kind, at, 3, Plan::Stop, b"ab"[..].into());
    assert_eq!(encode(&plain), encode(&(kind, at, 3_u32, Plan::Stop, b"ab".to_vec())));
    let label = LabelParts {
        name: Some("🚒".repeat(64).parse().unwrap()),
        r#type: Some("spot fire".parse().unwrap()),
        priority: Priority::Low,
        tags: "north,crown".parse().unwrap(),
    };
    for spawn in [Spawn { label: label.into(), ..plain.clone() }, plain.clone()] {
        assert_eq!(decode::<Spawn>(&encode(&spawn)).unwrap(), spawn);
    }
    let mut blank = [encode(&plain), encode(&LabelParts::default())].concat();
    blank[0] |= 0x80;
    assert!(decode::<Spawn>(&blank).unwrap_err().to_string().contains("blank"));
}
