//! Packed frames. Whatever unpacks must survive being packed again, and so must whatever can be said
//! in a plain frame.

use std::collections::BTreeMap;

use baton_protocol::*;
use baton_server::PeerFrame;

use crate::{
    Seeds, script, scripted,
    town::{self, TOWN},
};

/// The two ends of a connection.
#[derive(Default)]
struct Ends(FramePacker, FrameUnpacker);

fn write(packer: &mut FramePacker, sent: &PeerFrame) -> Vec<Vec<u8>> {
    let (contents, mut frames) = ((sent.class(), sent.heartbeat, &sent.envelopes[..]), Vec::new());
    PeerFrame::write_packed(&TOWN.world, packer, contents, &mut Vec::new(), |frame| {
        frames.push(frame.to_vec())
    });
    frames
}

fn write_block(packer: &mut FramePacker, delivery: &Delivery) -> Vec<u8> {
    let mut frame = Vec::new();
    packer.pack_blocks(&TOWN.world, &[PackedBlock::of(&TOWN.world, delivery)], &mut frame);
    frame
}

impl Ends {
    fn carry(&mut self, sent: &PeerFrame) {
        let mut envelopes = Vec::new();
        for frame in write(&mut self.0, sent) {
            let read = match is_packed(&frame) {
                true => PeerFrame::read_packed(&TOWN.world, &mut self.1, &frame).0.unwrap(),
                false => decode(&frame).ok(),
            };
            envelopes.extend(read.unwrap().envelopes);
        }
        assert_eq!(encode(&envelopes), encode(&sent.envelopes));
    }

    fn carry_response(&mut self, response: Response) {
        let delivery = match response.clone() {
            Response::Block(block) => Delivery::Block(block),
            Response::Summary(summary) => Delivery::Summary(summary),
            _ => return,
        };
        if encoded_len(&response)
            > unpacked_blocks_max(PackedBlock::of(&TOWN.world, &delivery).event_bytes())
        {
            return;
        }
        let frame = write_block(&mut self.0, &delivery);
        assert_eq!(self.1.responses(&TOWN.world, &frame).unwrap(), [delivery.into()]);
    }
}

/// Reads the frames of one connection as a server's, as a client's and as a request.
pub fn run(data: &[u8]) {
    let [mut of_peer, mut of_server] = [(); 2].map(|()| FrameUnpacker::default());
    let [mut to_peer, mut to_client] = [(); 2].map(|()| Ends::default());
    for frame in script::<Vec<u8>>(data) {
        match PeerFrame::read_packed(&TOWN.world, &mut of_peer, &frame).0 {
            Ok(Some(read)) => to_peer.carry(&read),
            _ => decode(&frame).iter().for_each(|read| to_peer.carry(read)),
        }
        let responses = of_server.responses(&TOWN.world, &frame).unwrap_or_default();
        responses.into_iter().for_each(|response| to_client.carry_response(response));
        if let Ok(request) = Request::read(&TOWN.world, &frame).0
            && encoded_len(&request) <= CLIENT_FRAME_BYTES_MAX
        {
            let again = Request::read(&TOWN.world, &request.packed(&TOWN.world)).0;
            assert_eq!(again.unwrap(), request);
        }
    }
}

/// What each connection of a true run carried in each tick, plain and then packed.
pub fn seeds() -> Seeds {
    let request = &town::requests()[0];
    let mut seeds = vec![scripted([encode(request), request.packed(&TOWN.world)])];
    for tick in town::history() {
        let mut connections = BTreeMap::<_, (FramePacker, Vec<Vec<u8>>)>::new();
        for (from, to, plain) in tick {
            let (packer, frames) = connections.entry((from, to)).or_default();
            frames.push(plain.to_vec());
            match (to, decode(&plain)) {
                (Link::Server(_), _) => frames.extend(write(packer, &decode(&plain).unwrap())),
                (_, Ok(Response::Block(block))) => {
                    frames.push(write_block(packer, &Delivery::Summary((&block).into())));
                    frames.push(write_block(packer, &Delivery::Block(block)));
                }
                _ => {}
            }
        }
        seeds.extend(connections.into_values().map(|(_, frames)| scripted(frames)));
    }
    seeds
}
