use super::*;

/// A frame of one envelope, whose message has this kind and length and is otherwise all zeros.
fn frame(kind: MessageKind, length: usize) -> Vec<u8> {
    let mut message = vec![0_u8; length];
    message[0] = kind as u8;
    let mut frame = encode(&(None::<Heartbeat>, 1_u32, RegionId(0), length as u32));
    frame.append(&mut message);
    frame
}

/// The size of the frame's first envelope, unless it is refused.
fn size_read(frame: &[u8]) -> Option<usize> {
    Some(PeerFrame::open(frame).ok()?.1.next(frame)?.ok()?.bytes.len())
}

#[test]
fn each_kind_of_message_may_be_as_long_as_the_longest_honest_one_and_little_more() {
    use MessageKind::*;
    // An outline names a batch by its neighbour and its hash.
    let (names, spare) = (34 * BLOCK_INPUTS_MAX, 65_536);
    let whole_frame = PEER_FRAME_BYTES_MAX - (frame(Block, 1).len() - 1);
    for (kind, longest) in [
        (Vote, spare),
        (Outline, 34 * CREW_INPUTS_MAX + BILL_BYTES_MAX + spare),
        (Council, BILL_BYTES_MAX + RECORDERS_BYTES_MAX + CONVICTIONS_BYTES_MAX + spare),
        (Want, names + spare),
        (Commands, COMMANDS_BYTES_MAX + spare),
        (Wanted, COMMANDS_BYTES_MAX + spare),
        (Block, whole_frame),
    ] {
        assert_eq!(size_read(&frame(kind, longest)), Some(longest), "{kind:?}");
        assert_eq!(size_read(&frame(kind, longest + 1)), None, "{kind:?}");
    }
}

/// The number of envelopes in each frame that takes this many copies of a message to a peer.
fn frames_for(message: Message, copies: usize) -> Vec<usize> {
    let envelope = Envelope { region: RegionId(0), message };
    let envelopes = vec![envelope; copies];
    let mut counts = Vec::new();
    write_plain(Class::Bulk, None, &envelopes, &mut Vec::new(), |frame| {
        counts.push(PeerFrame::open(frame).unwrap().1.count as usize)
    });
    counts
}

/// Otherwise the peer would refuse the frame, and ignore an honest server for it.
#[test]
fn a_frame_leaves_once_it_has_a_megabyte_or_as_many_envelopes_as_a_peer_reads() {
    let lacking = baton_group::Lacking { commands: vec![Hash::ZERO; 10_000], ..Default::default() };
    assert_eq!(frames_for(Message::Want(baton_group::Want::Inputs(lacking)), 9), [4, 4, 1]);
    assert_eq!(frames_for(Message::Past(Vec::new()), 70_000), [65_536, 4_464]);
}
