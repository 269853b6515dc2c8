//! A moment of the exercise, as a tick or as the time since the start.

use std::str::FromStr;

use anyhow::{Context, Result};
use baton_protocol::{Tick, World};
use baton_setup::ExerciseTime;

#[derive(Clone, Copy)]
pub enum When {
    Tick(Tick),
    Time(ExerciseTime),
}

impl FromStr for When {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let time =
            |_| text.parse().map(Self::Time).map_err(|problem| format!("{problem}, or a tick"));
        text.parse().map(Self::Tick).or_else(time)
    }
}

impl When {
    pub fn tick_in(self, world: &World) -> Result<Tick> {
        match self {
            Self::Tick(tick) => Ok(tick),
            Self::Time(time) => time.tick_in(world).context("that is later than any world lasts"),
        }
    }
}
