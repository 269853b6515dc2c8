//! The entities that a feed shows, round after round.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use baton_client::Client;

use crate::{
    Gateway, answers::Turn, error::Result, filter::Filter, gateway::Present, params::Params,
    question::Question, vantage::Vantage,
};

/// The default limit on entities. A phone slows down with more markers than this.
const LIMIT_DEFAULT: u32 = 2_000;
const LIMIT_MAX: u32 = 20_000;

#[derive(Clone)]
pub struct Selection {
    pub(crate) gateway: Arc<Gateway>,
    vantage: Vantage,
    pub(crate) question: Question,
    pub(crate) limit: usize,
    /// Whether the last round was a sample. A feed's clients share it, so the log tells of it once.
    was_sample: Arc<AtomicBool>,
}

impl Selection {
    /// From a query such as `kind=vehicle,fire&limit=500`.
    pub fn parse(gateway: Arc<Gateway>, query: &str) -> Result<Self> {
        Self::new(gateway, Params::parse(query)?, None)
    }

    /// With a speed, it plays a recording from now on.
    pub(crate) fn new(
        gateway: Arc<Gateway>,
        mut params: Params,
        speed: Option<f64>,
    ) -> Result<Self> {
        let question = Question::new(gateway.world(), params.filter()?)?;
        let limit = params.count("limit", LIMIT_MAX)?.unwrap_or(LIMIT_DEFAULT) as usize;
        let vantage = gateway.vantage(params.at(gateway.world())?, speed)?;
        params.finish()?;
        Ok(Self { gateway, vantage, question, limit, was_sample: Arc::default() })
    }

    /// All of them, however many.
    pub fn of_own_agency(gateway: Arc<Gateway>, client: Arc<Client>) -> Self {
        let (question, vantage) =
            (Filter::of_agency(gateway.world(), client.agency()).into(), Vantage::Now(client));
        Self { gateway, vantage, question, limit: i32::MAX as usize, was_sample: Arc::default() }
    }

    /// Leaves out our own agency's entities whose keys begin so.
    pub fn without_keys(mut self, prefix: &str) -> Self {
        self.question.filter.hidden_keys = self.gateway.agency().map(|ours| (ours, prefix.into()));
        self
    }

    pub fn vantage(&self) -> &Vantage {
        &self.vantage
    }

    pub async fn present(&self) -> Result<Present> {
        Ok(self.present_in_turn().await?.0)
    }

    pub(crate) async fn present_in_turn(&self) -> Result<(Present, Turn)> {
        self.gateway.present(&self.vantage, &self.question, self.limit).await
    }

    /// Logs that the feed has become a sample, or is one no longer.
    pub fn log_sampling(&self, present: &Present, feed: &str) {
        let (passed, limit) = (present.passed, self.limit);
        match (self.was_sample.swap(passed > limit, Ordering::Relaxed), passed > limit) {
            (false, true) => tracing::warn!(passed, limit, "{feed} is only a sample"),
            (true, false) => tracing::info!(passed, limit, "{feed} is whole again"),
            _ => {}
        }
    }
}
