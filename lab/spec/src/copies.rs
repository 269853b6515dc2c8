//! Two commands for one entity, sent as pipelined copies, with a forgery and a sender that crashes.
//!
//! There are two regions. The entity crosses between them or is refused, and colluders may put a
//! second entity with its id wherever there is none. A region plays a copy once, at any time, or lets
//! it expire. Nobody is made to take a step, so a region may be halted or unread for as long as it
//! likes. A dedup counter may be forgotten at any moment. The sender may aim at any stay at all.

use stateright::{Model, Property};

pub const ONCE: &str = "no command takes effect twice";
pub const ORDER: &str = "no command takes effect after a later one";
pub const TRUE: &str =
    "a command that the sender takes for unsent or turned away has had no effect";

pub const PIPELINED: &str = "a copy that left behind an unanswered one takes effect";
pub const LEFT_BEHIND: &str =
    "a command takes effect while an old copy of it is still to be played";
pub const TAKEN_UP: &str = "the sender learns after a crash that its copy took effect";
pub const FORGERY_OBEYS: &str = "a command reaches the forgery";

const COMMANDS: usize = 2;
const REGIONS: [usize; 2] = [0, 1];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A copy applies to whichever stay it finds.
    Unpinned,
    /// The sender takes a copy for ended when it has heard nothing.
    SilenceEndsCopy,
    /// The sender takes a copy for ended once the id is live in another region.
    SightingEndsCopy,
    /// A copy does not name the unanswered one before it.
    NoAfter,
    /// A copy leaves before it is in the journal.
    SentUnwritten,
}

#[derive(Clone, Copy, Debug)]
pub struct Copies {
    pub copies_max: usize,
    /// How many times an entity may come into a region, and the sender crash.
    pub entries: u8,
    pub crashes: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Entity {
    is_forged: bool,
    /// Its dedup counter: how many of the commands it is known to be past.
    counter: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Region {
    live: Option<Entity>,
    /// How many stays have ended here, which is the number of the present or the next.
    stay: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sent {
    command: usize,
    region: usize,
    stay: u8,
    is_behind: bool,
    is_written: bool,
    /// Whether it took effect, once it has been played or has expired.
    end: Option<bool>,
}

/// What the sender knows of a command.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Known {
    #[default]
    Idle,
    /// The index of its copy.
    Outstanding(usize),
    Applied,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    regions: [Region; 2],
    crossing: Option<Entity>,
    copies: Vec<Sent>,
    known: [Known; COMMANDS],
    /// The commands that have taken effect, in order, each with whether that was on the forgery.
    effects: Vec<(usize, bool)>,
    is_forged: bool,
    entries: u8,
    crashes: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Send {
        command: usize,
        region: usize,
    },
    Write(usize),
    Play(usize),
    Expire(usize),
    /// The sender reads the region of this command's copy, as far as that has got.
    Read(usize),
    Crash,
    Release(usize),
    /// An arrival, or the return from a refusal.
    Enter(usize),
    Forge(usize),
    Forget(usize),
}

impl Copies {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// Whether the copy is behind an unanswered one, if it may be sent.
    fn may_send(state: &State, command: usize, region: usize) -> Option<bool> {
        let (earlier, later) = (&state.known[..command], &state.known[command + 1..]);
        let is_free = state.known[command] == Known::Idle
            && !later.iter().any(|it| matches!(it, Known::Outstanding(_)));
        match earlier.last().filter(|_| is_free) {
            None | Some(Known::Applied) => is_free.then_some(false),
            Some(Known::Outstanding(copy)) => {
                (state.copies[*copy].region == region).then_some(true)
            }
            Some(Known::Idle) => None,
        }
    }

    fn play(&self, state: &mut State, index: usize) {
        let Sent { command, region, stay, is_behind, .. } = state.copies[index];
        let Region { live, stay: present } = &mut state.regions[region];
        let is_its_stay = stay == *present || self.has(Flaw::Unpinned);
        let needed = if is_behind && !self.has(Flaw::NoAfter) { command } else { 0 };
        let entity =
            live.as_mut().filter(|it| is_its_stay && (needed..=command).contains(&it.counter));
        state.copies[index].end = Some(entity.is_some());
        if let Some(entity) = entity {
            entity.counter = command + 1;
            state.effects.push((command, entity.is_forged));
        }
    }

    fn read(&self, state: &State, copy: &Sent) -> Option<Known> {
        let is_sighted = state.regions[1 - copy.region].live.is_some();
        let has_ended = state.regions[copy.region].stay > copy.stay;
        match copy.end {
            _ if self.has(Flaw::SilenceEndsCopy) && copy.end.is_none() => Some(Known::Idle),
            None if self.has(Flaw::SightingEndsCopy) && is_sighted => Some(Known::Idle),
            Some(true) => Some(Known::Applied),
            Some(false) => Some(Known::Idle),
            None => has_ended.then_some(Known::Idle),
        }
    }
}

impl Model for Copies {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        state.regions[0].live = Some(Entity { is_forged: false, counter: 0 });
        vec![state]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for region in REGIONS {
            steps.extend((0..COMMANDS).map(|command| Step::Send { command, region }));
            steps.extend(
                [Step::Release, Step::Enter, Step::Forge, Step::Forget].map(|it| it(region)),
            );
        }
        for (copy, _) in state.copies.iter().enumerate().filter(|(_, it)| it.end.is_none()) {
            steps.extend([Step::Write, Step::Play, Step::Expire].map(|it| it(copy)));
        }
        steps.extend((0..COMMANDS).map(Step::Read).chain([Step::Crash]));
    }

    fn next_state(&self, before: &State, step: Step) -> Option<State> {
        let mut state = before.clone();
        let has_room =
            |region: usize| before.regions[region].live.is_none() && before.entries < self.entries;
        match step {
            Step::Send { command, region } if state.copies.len() < self.copies_max => {
                let is_behind = Self::may_send(before, command, region)?;
                let (stay, is_written) =
                    (state.regions[region].stay, !self.has(Flaw::SentUnwritten));
                state.known[command] = Known::Outstanding(state.copies.len());
                state.copies.push(Sent { command, region, stay, is_behind, is_written, end: None });
            }
            Step::Write(copy) => state.copies[copy].is_written = true,
            Step::Play(copy) => self.play(&mut state, copy),
            Step::Expire(copy) => state.copies[copy].end = Some(false),
            Step::Read(command) => {
                let Known::Outstanding(copy) = state.known[command] else { return None };
                state.known[command] = self.read(before, &before.copies[copy])?;
            }
            Step::Crash if state.crashes < self.crashes => {
                state.crashes += 1;
                state.known = std::array::from_fn(|command| {
                    let last =
                        before.copies.iter().rposition(|it| it.command == command && it.is_written);
                    last.map_or(Known::Idle, Known::Outstanding)
                });
            }
            Step::Release(region) if state.crossing.is_none() => {
                state.crossing = Some(state.regions[region].live.take()?);
                state.regions[region].stay += 1;
            }
            Step::Enter(region) if has_room(region) => {
                state.regions[region].live = Some(state.crossing.take()?);
                state.entries += 1;
            }
            Step::Forge(region) if has_room(region) && !state.is_forged => {
                state.regions[region].live = Some(Entity { is_forged: true, counter: 0 });
                (state.is_forged, state.entries) = (true, state.entries + 1);
            }
            Step::Forget(region) => state.regions[region].live.as_mut()?.counter = 0,
            Step::Send { .. }
            | Step::Crash
            | Step::Release(_)
            | Step::Enter(_)
            | Step::Forge(_) => return None,
        }
        Some(state).filter(|state| state != before)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(ONCE, |_, state| {
                (0..COMMANDS).all(|it| state.times_applied(it) <= 1)
            }),
            Property::<Self>::always(ORDER, |_, state| {
                state.effects.is_sorted_by_key(|(command, _)| command)
            }),
            Property::<Self>::always(TRUE, |_, state| {
                (0..COMMANDS)
                    .all(|it| state.known[it] != Known::Idle || state.times_applied(it) == 0)
            }),
            Property::<Self>::sometimes(PIPELINED, |_, state| {
                state.copies.iter().any(|it| it.is_behind && it.end == Some(true))
            }),
            Property::<Self>::sometimes(LEFT_BEHIND, |_, state| {
                state
                    .copies
                    .iter()
                    .any(|it| it.end.is_none() && state.times_applied(it.command) > 0)
            }),
            Property::<Self>::sometimes(TAKEN_UP, |_, state| {
                state.crashes > 0 && state.known[0] == Known::Applied
            }),
            Property::<Self>::sometimes(FORGERY_OBEYS, |_, state| {
                state.effects.iter().any(|(_, is_forged)| *is_forged)
            }),
        ]
    }
}

impl State {
    fn times_applied(&self, command: usize) -> usize {
        self.effects.iter().filter(|(it, _)| *it == command).count()
    }
}
