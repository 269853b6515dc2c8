//! When a liar lies, about what, and to whom. It keeps to each lie for a while, since most harm takes
//! persistence, and each liar leaves most kinds of lie out, so that the rest are not drowned.

use std::{collections::BTreeMap, time::Duration};

use baton_protocol::{Link, Moment};
use strum::EnumIter;

use super::{
    edits::Editor,
    letters::{Archive, Channel, Kind, Letter},
};
use crate::{
    Tally,
    dice::{Dice, ms},
    tally::Count,
};

/// Each kind of letter has a chance of a new habit in this time, so rare kinds get as many as frequent ones.
const SPELL: Duration = ms(3_000);
/// There is a chance of a new outburst this often.
const OUTBURST_SPELL: Duration = ms(200);
const HABITS_MAX: usize = 12;
/// More than any channel has variants.
const TAGS: u8 = 48;
/// The most that one letter grows by, and all of a liar's together. They bound what a seed costs.
const GROWTH_MAX: usize = 1 << 20;
const ALL_GROWTH_MAX: usize = 16 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
pub enum Deed {
    Withhold,
    Delay,
    Repeat,
    Change,
    /// A changed copy goes before or after the true letter.
    Contradict,
    Replay,
    ReplayChanged,
    MakeUp,
}

/// A letter on its way out.
#[derive(Clone)]
pub struct Post {
    pub to: Link,
    pub letter: Letter,
    /// What it was made from, if it is changed and is to be hashed and signed again.
    pub model: Option<Letter>,
    pub delay: Duration,
    /// The id of the habit that has changed it, or said it unasked.
    pub habit: Option<u64>,
}

impl Post {
    pub fn new(to: Link, letter: Letter) -> Self {
        Self { to, letter, model: None, delay: Duration::ZERO, habit: None }
    }
}

#[derive(Clone, Copy, Debug)]
struct Habit {
    id: u64,
    deed: Deed,
    /// What it is done to. Only the first tag counts for a letter that is made up.
    kind: Kind,
    until: Moment,
    /// A bit for each link that it is done to.
    audience: u64,
    percent: u32,
    /// It decides the edits. Unless it is mixed with the receiver or drawn anew, like letters are changed alike.
    seed: u64,
    differs_by_receiver: bool,
    differs_by_letter: bool,
    is_signed: bool,
    /// Of a delay, or between two outbursts.
    time: Duration,
}

impl Habit {
    fn dice_for(&self, to: Link) -> Dice {
        Dice::new(self.seed ^ (u64::from(self.differs_by_receiver) << bit_of(to)))
    }
}

fn bit_of(link: Link) -> usize {
    match link {
        Link::Server(server) => server.index() % 48,
        Link::Client { agency, .. } => 48 + agency.index() % 16,
    }
}

/// A habit of saying what the node has not.
struct Outburst {
    habit: Habit,
    /// It waits for a letter of this kind to be sent or heard.
    cue: Option<Kind>,
    is_cued: bool,
    next: Moment,
}

pub struct Habits {
    dice: Dice,
    archive: Archive,
    /// It takes up no habit before this, or if `awaits_pauses`, while the clock runs.
    begins: Moment,
    awaits_pauses: bool,
    is_paused: bool,
    /// Whether it gives up a habit for which it is shunned. While it is, none of its other lies is read.
    is_careful: bool,
    /// The chances in a hundred that a kind of letter is lied about at all, that one is in a spell, and of an outburst.
    breadth: u32,
    eagerness: u32,
    loudness: u32,
    /// When each kind was last sent, and whether it is lied about.
    kinds: BTreeMap<Kind, (Option<Moment>, bool)>,
    habits: Vec<Habit>,
    outbursts: Vec<Outburst>,
    next_outburst: Moment,
    growth_left: usize,
    pub tally: Tally,
}

impl Habits {
    pub fn new(mut dice: Dice, now: Moment, has_pauses: bool) -> Self {
        Self {
            archive: Archive::default(),
            begins: now + dice.millis(100..=4_000),
            awaits_pauses: has_pauses && dice.percent(50),
            is_paused: false,
            is_careful: dice.percent(80),
            breadth: dice.among([15, 40, 100]),
            eagerness: dice.among([20, 50, 100]),
            loudness: dice.among([0, 20, 50, 100]),
            kinds: BTreeMap::new(),
            habits: Vec::new(),
            outbursts: Vec::new(),
            next_outburst: now,
            growth_left: ALL_GROWTH_MAX,
            tally: Tally::default(),
            dice,
        }
    }

    pub fn note_time(&mut self, now: Moment, is_paused: bool) {
        self.is_paused = is_paused;
        self.habits.retain(|it| now < it.until);
        self.outbursts.retain(|it| now < it.habit.until);
    }

    pub fn regret(&mut self, id: u64) {
        if self.is_careful {
            self.habits.retain(|it| it.id != id);
            self.outbursts.retain(|it| it.habit.id != id);
            self.tally.add(Count::HabitsGivenUp, 1);
        }
    }

    fn is_ready(&self, now: Moment) -> bool {
        now >= self.begins && (self.is_paused || !self.awaits_pauses)
    }

    fn draw(&mut self, now: Moment, deed: Deed, kind: Kind) -> Habit {
        let (dice, some) = (&mut self.dice, |dice: &mut Dice| dice.roll(0..=u64::MAX));
        let (half, quarter) = (some(dice), some(dice) & some(dice));
        let habit = Habit {
            id: some(dice),
            deed,
            kind,
            until: now + dice.millis(200..=30_000),
            audience: dice.among([u64::MAX, u64::MAX, u64::MAX, half, quarter, !quarter]),
            percent: dice.among([100, 100, 100, 50, 10]),
            seed: some(dice),
            differs_by_receiver: dice.percent(40),
            differs_by_letter: dice.percent(if deed == Deed::MakeUp { 80 } else { 40 }),
            is_signed: dice.percent(90),
            time: dice.millis(10..=2_000),
        };
        tracing::info!(?habit, "took up");
        habit
    }

    /// Call it for each true letter that is heard or sent.
    pub fn note(&mut self, letter: &Letter) -> Kind {
        let kind = letter.kind();
        self.archive.keep(kind, letter, &mut self.dice);
        self.outbursts.iter_mut().for_each(|it| it.is_cued |= it.cue == Some(kind));
        kind
    }

    fn consider(&mut self, now: Moment, kind: Kind) {
        use Deed::{Change, Contradict, Delay, Repeat, Withhold};
        let is_ready = self.is_ready(now);
        let (last, is_chosen) =
            self.kinds.entry(kind).or_insert_with(|| (None, self.dice.percent(self.breadth)));
        let waited = last.replace(now).map_or(SPELL, |last| SPELL.min(now - last));
        let is_due = self.dice.up_to(SPELL) < waited && self.dice.percent(self.eagerness);
        // A kind that has not been sent for a spell marks an unusual state, so every liar tries that.
        if is_ready && (*is_chosen || waited == SPELL) && is_due && self.habits.len() < HABITS_MAX {
            let deeds = [Withhold, Withhold, Delay, Repeat, Contradict, Change, Change, Change];
            let deed = if kind.0 == Channel::Block { Change } else { self.dice.among(deeds) };
            let habit = self.draw(now, deed, kind);
            self.habits.push(habit);
        }
    }

    /// What goes out in place of a letter of the node's.
    pub fn treat(&mut self, now: Moment, true_post: Post) -> Vec<Post> {
        let kind = self.note(&true_post.letter);
        self.consider(now, kind);
        let Some(habit) = self.habits.iter().rfind(|it| it.kind == kind).copied() else {
            return vec![true_post];
        };
        let habit = self.vary(habit);
        if !self.applies(&habit, true_post.to) {
            return vec![true_post];
        }
        let posts = match habit.deed {
            Deed::Withhold => Vec::new(),
            Deed::Delay => vec![Post { delay: habit.time, ..true_post }],
            Deed::Repeat => vec![true_post.clone(), Post { delay: habit.time, ..true_post }],
            deed => match self.change(&habit, true_post.clone()) {
                None => return vec![true_post],
                Some(changed) if deed == Deed::Change => vec![changed],
                Some(changed) => self.dice.shuffled([changed, true_post]),
            },
        };
        self.count(&habit);
        posts
    }

    fn vary(&mut self, habit: Habit) -> Habit {
        let seed = if habit.differs_by_letter { self.dice.roll(0..=u64::MAX) } else { habit.seed };
        Habit { seed, ..habit }
    }

    fn applies(&mut self, habit: &Habit, to: Link) -> bool {
        (habit.kind.0 == Channel::Block || habit.audience >> bit_of(to) & 1 == 1)
            && self.dice.percent(habit.percent)
    }

    fn count(&mut self, habit: &Habit) {
        self.tally.add(Count::Deeds(habit.deed), 1);
        self.tally.add(Count::DeedsInPauses, self.is_paused.into());
    }

    fn editor<'a>(&'a self, dice: &'a mut Dice) -> Editor<'a> {
        Editor { dice, archive: &self.archive, room: self.growth_left.min(GROWTH_MAX) }
    }

    fn change(&mut self, habit: &Habit, post: Post) -> Option<Post> {
        let letter = self.editor(&mut habit.dice_for(post.to)).change(&post.letter)?;
        let growth = letter.bytes.len().saturating_sub(post.letter.bytes.len());
        self.growth_left = self.growth_left.saturating_sub(growth);
        let model = habit.is_signed.then_some(post.letter);
        Some(Post { letter, model, habit: Some(habit.id), ..post })
    }

    /// What it says of its own accord, on any of these links.
    pub fn speak(&mut self, now: Moment, links: &[Link]) -> Vec<Post> {
        if now >= self.next_outburst {
            self.next_outburst = now + OUTBURST_SPELL;
            if self.is_ready(now) && self.dice.percent(self.loudness) {
                let outburst = self.draw_outburst(now);
                self.outbursts.extend(outburst);
                if self.outbursts.len() > HABITS_MAX {
                    self.outbursts.remove(self.dice.roll(0..HABITS_MAX));
                }
            }
        }
        let mut due = Vec::new();
        for it in self.outbursts.iter_mut().filter(|it| it.is_cued && now >= it.next) {
            (it.is_cued, it.next) = (it.cue.is_none(), now + it.habit.time);
            due.push(it.habit);
        }
        let mut posts = Vec::new();
        for habit in due {
            let habit = self.vary(habit);
            posts.extend(links.iter().filter_map(|to| self.burst_out(&habit, *to)));
        }
        posts
    }

    fn draw_outburst(&mut self, now: Moment) -> Option<Outburst> {
        use Deed::{MakeUp, Replay, ReplayChanged};
        let deed = self.dice.among([Replay, ReplayChanged, MakeUp, MakeUp]);
        let kind = if deed == MakeUp {
            let channel = self.dice.among([Channel::Peer, Channel::Peer, Channel::Client]);
            let (tags, mut dice) = (self.dice.shuffled(0..TAGS), self.dice.fork());
            let mut editor = self.editor(&mut dice);
            let tag = tags.into_iter().find(|tag| editor.make_up(channel, *tag).is_some());
            Kind(channel, [tag, None])
        } else {
            self.archive.some_kind(&mut self.dice).filter(|it| it.0 != Channel::Block)?
        };
        let cue = self.archive.some_kind(&mut self.dice).filter(|_| self.dice.percent(30));
        let habit = self.draw(now, deed, kind);
        Some(Outburst { habit, cue, is_cued: cue.is_none(), next: now })
    }

    fn burst_out(&mut self, habit: &Habit, to: Link) -> Option<Post> {
        let (Kind(channel, [tag, _]), mut dice) = (habit.kind, habit.dice_for(to));
        if !(channel.leads_to(to) && self.applies(habit, to)) {
            return None;
        }
        let post = if habit.deed == Deed::MakeUp {
            let letter = self.editor(&mut dice).make_up(channel, tag?)?;
            Post { model: habit.is_signed.then(|| letter.clone()), ..Post::new(to, letter) }
        } else {
            let post = Post::new(to, self.archive.some_of(habit.kind, &mut dice)?.clone());
            if habit.deed == Deed::Replay { post } else { self.change(habit, post)? }
        };
        self.count(habit);
        Some(Post { habit: Some(habit.id), ..post })
    }

    pub fn alarm(&self) -> Moment {
        let cued = self.outbursts.iter().filter(|it| it.is_cued);
        cued.map(|it| it.next).fold(self.next_outburst, Moment::min)
    }
}
