//! What the live map needs: its backdrop, the entities in view, and density when it is zoomed out.

use std::time::Duration;

use axum::{
    body::Bytes,
    extract::State,
    http::{HeaderMap, header::CONTENT_TYPE},
    response::Response,
    routing::{MethodRouter, get},
};
use baton_client::Present;
use baton_protocol::{Phase, Rect, RegionId, Tick, Velocity};
use serde_json::{Value, json};
use tokio::{runtime::Handle, sync::OwnedSemaphorePermit, time::Instant};

use super::{JSON, response::to_json};
use crate::{
    Gateway,
    api::{
        self,
        columns::{column, single},
    },
    density::{Density, Grid},
    error::{Error, Result},
    filter::Filter,
    frames::{FRAME, VIEW_PATIENCE},
    gateway::{Origin, Shared},
    mirror::{Patience, Picture},
    params::Params,
    prepared::{Encoding, Prepared},
    question::Question,
    screens::{Changes, Known},
    seen::Seen,
    vantage::Vantage,
    work::blocking_on,
    world_clock::{Beat, WorldClock},
};

const VIEW_REGIONS_MAX: usize = 64;
const VIEW_LIMIT_DEFAULT: u32 = 50_000;
const VIEW_LIMIT_MAX: u32 = 500_000;
const CELLS_DEFAULT: u32 = 128;
const CELLS_MAX: u32 = 512;
const CELL_M_MAX: u32 = 32_768;
/// A checkpoint is no older.
const AGE_S_MAX: u32 = 60;
/// The bit that is added to an entity's state when its region is stale.
const STALE: u8 = 128;
const BINARY: &str = "application/octet-stream";

/// Serves the map's backdrop, or an empty collection if none was given.
pub fn backdrop<S: Clone + Send + Sync + 'static>(given: Option<Value>) -> MethodRouter<S> {
    let features = given.unwrap_or_else(|| json!({"type": "FeatureCollection", "features": []}));
    let bytes = Bytes::from(features.to_string());
    get(async move || ([(CONTENT_TYPE, "application/geo+json")], bytes))
}

/// A picture, and what a map must know in order to move on from it.
struct Sight {
    picture: Picture,
    stale: Vec<RegionId>,
    loading: Vec<RegionId>,
    as_of_us: i64,
    speed: f64,
    /// The seconds of the exercise until its next pause.
    left_s: f32,
}

impl Sight {
    /// `present` is the servers' word on what is now, if they have given one.
    async fn live(
        gateway: &Gateway,
        filter: &Filter,
        present: Option<&Present>,
        now: &Beat,
    ) -> Self {
        let (mirror, schedule) = (&gateway.mirror, &*now.schedule);
        let picture = match present {
            Some(present) => {
                let patience = Patience { schedule, load_time: Duration::ZERO };
                let picture = Picture::latest(mirror, &filter.regions, present, patience).await;
                picture.judged(mirror, filter, patience).await
            }
            None => {
                gateway.as_it_stands(filter, &gateway.unheard(filter, now.time), schedule).await
            }
        };
        Self::marked(gateway, picture, filter, now)
    }

    /// The same regions, as far on as all that kept up have got since. What was stale stays so.
    fn moved_on(self, gateway: &Gateway, filter: &Filter, now: &Beat) -> Self {
        let picture = self.picture.moved_on(now.time.tick).with_unheard(&self.stale);
        Self::marked(gateway, picture, filter, now)
    }

    fn marked(gateway: &Gateway, picture: Picture, filter: &Filter, now: &Beat) -> Self {
        let (stale, loading) = picture.stale(filter).into_iter().partition(|it| it.tick.is_some());
        Self::new(gateway, picture, [stale, loading], now, now.time.unix_us)
    }

    async fn of(gateway: &Gateway, filter: &Filter, vantage: &Vantage) -> Result<Self> {
        Ok(match vantage {
            Vantage::Now(client) => {
                let present = client.confirm_present(&filter.regions, VIEW_PATIENCE).await.ok();
                Self::live(gateway, filter, present.as_ref(), &client.beat()).await
            }
            Vantage::Replayed(_) => {
                let picture = gateway.glance(vantage, &filter.regions).await?;
                let picture = gateway.judged(vantage, picture, filter).await?;
                let now = Beat { time: vantage.time(), schedule: vantage.schedule() };
                let due_us = vantage.due_times()(picture.tick()).unwrap_or_default();
                let stale = picture.stale(filter);
                Self::new(gateway, picture, [stale, Vec::new()], &now, due_us)
            }
        })
    }

    /// `standing_us` is its time if the clock stands still.
    fn new(
        gateway: &Gateway,
        picture: Picture,
        lists: [Vec<api::Stale>; 2],
        Beat { time, schedule }: &Beat,
        standing_us: i64,
    ) -> Self {
        let tick = picture.tick();
        // The picture's own tick may be the last before a pause.
        let pause = schedule.next_pause(tick.minus(1)).or(schedule.last_tick());
        let (as_of_us, speed, ticks_left) = match time.phase {
            Phase::Running { speed } => {
                let ticks_left = pause.unwrap_or(Tick::NEVER).since(tick);
                (schedule.due_us(tick).min(time.unix_us), speed.as_f64(), ticks_left)
            }
            _ => (standing_us, 0.0, 0),
        };
        let left_s = ticks_left as f32 / gateway.world().tick_hz() as f32;
        let [stale, loading] =
            lists.map(|it| it.iter().map(|it| RegionId(it.region as u16)).collect());
        Self { picture, stale, loading, as_of_us, speed, left_s }
    }
}

pub async fn view(State(gateway): Shared, mut params: Params) -> Result<Response> {
    let question = Question::new(gateway.world(), params.filter()?)?;
    let limit = params.count("limit", VIEW_LIMIT_MAX)?.unwrap_or(VIEW_LIMIT_DEFAULT) as usize;
    let vantage = gateway.vantage(params.at(gateway.world())?, None)?;
    let by_commander = params.one("by_commander")?.unwrap_or(false);
    params.finish()?;
    let filter = match question.names_shapes() {
        true => {
            let (_, kept) = gateway.kept_now(&question.homes(gateway.world()), &vantage).await?;
            kept.require_current()?;
            gateway.filter_of(&question, &kept).await?
        }
        false => question.filter,
    };
    filter.spans_at_most(VIEW_REGIONS_MAX)?;
    let sight = Sight::of(&gateway, &filter, &vantage).await?;
    let turn = gateway.whole_drawings.take(1, gateway.timeout).await?;
    Ok(draw(&gateway, turn, (BINARY, Encoding::Plain), move || {
        packed(&sight, &filter, limit, by_commander)
    })
    .await)
}

async fn draw(
    gateway: &Gateway,
    turn: OwnedSemaphorePermit,
    (content_type, encoding): (&'static str, Encoding),
    work: impl FnOnce() -> Vec<u8> + Send + 'static,
) -> Response {
    let threads = gateway.drawing_threads.get().cloned().unwrap_or_else(Handle::current);
    let drawing = blocking_on(&threads, move || {
        let _turn = turn;
        Prepared::new(work(), encoding).ending_in("", content_type)
    });
    drawing.await
}

/// Encodes the entities in view as binary columns. The widest come first, so that each is aligned.
fn packed(sight: &Sight, filter: &Filter, limit: usize, by_commander: bool) -> Vec<u8> {
    let Sight { picture, stale, loading, as_of_us, speed, left_s } = sight;
    let ((mut rows, total), tick) = (picture.all(filter, limit), picture.tick());
    let is_stale = |row: &Seen| row.tick < tick || stale.contains(&row.region);
    rows.iter_mut().filter(|row| is_stale(row)).for_each(|row| row.velocity = Velocity::default());
    let agency = |row: &Seen| if by_commander { row.entity.keeper() } else { row.entity.agency };
    let counts = |counts: &[usize]| column(counts, |count| (*count as u32).to_le_bytes());
    let regions = |list: &[RegionId]| column(list, |region| region.0.to_le_bytes());
    [
        b"BTV2".to_vec(),
        counts(&[tick.0 as usize, rows.len(), total]),
        (*as_of_us as f64 / 1e3).to_le_bytes().to_vec(),
        counts(&[stale.len(), loading.len()]),
        column(&[*speed as f32, *left_s], |number| number.to_le_bytes()),
        column(&rows, |row| (row.entity.id.0 as f64).to_le_bytes()),
        column(&rows, |row| single(row.position.x)),
        column(&rows, |row| single(row.position.y)),
        column(&rows, |row| single(row.velocity.x)),
        column(&rows, |row| single(row.velocity.y)),
        column(&rows, |row| agency(row).0.to_le_bytes()),
        column(&rows, |row| row.region.0.to_le_bytes()),
        regions(stale),
        regions(loading),
        column(&rows, |row| [api::Kind::from(row.entity.kind) as u8]),
        column(&rows, |row| [row.state().0 as u8 + if is_stale(row) { STALE } else { 0 }]),
    ]
    .concat()
}

/// The map's own way of getting the same: a line of JSON, and then the parts that `screens` makes.
pub async fn view_changes(
    State(gateway): Shared,
    headers: HeaderMap,
    mut params: Params,
) -> Result<Response> {
    let given = params.filter()?;
    let filter = Filter::new(gateway.world(), given.clone())?;
    let limit = params.count("limit", VIEW_LIMIT_MAX)?.unwrap_or(VIEW_LIMIT_DEFAULT) as usize;
    let vantage = gateway.vantage(params.at(gateway.world())?, None)?;
    let known = Known::parse(&params.text("known")?);
    params.finish()?;
    filter.spans_at_most(VIEW_REGIONS_MAX)?;
    // A page that lost its changes by waiting would need a whole view, and so make all the others wait longer.
    let mark =
        |it: &RegionId| gateway.mirror.bookmark(*it, known.as_ref().and_then(|k| k.tick_of(*it)));
    let bookmarks = Vec::from_iter(filter.regions.iter().map(mark));
    let mut sight = match &gateway.origin {
        Origin::Live(live) => {
            let (present, now) = &*live.frames.next(&filter.regions).await;
            Sight::live(&gateway, &filter, present.as_ref().ok(), now).await
        }
        Origin::Replay(_) => Sight::of(&gateway, &filter, &vantage).await?,
    };
    let (mut screen, owner) = (gateway.screens.screen(given, filter, limit), gateway.clone());
    let goes_on = known.as_ref().is_some_and(|it| it.leads_to(&sight.picture, &screen));
    let (queue, queued) =
        (if goes_on { &gateway.drawings } else { &gateway.whole_drawings }, Instant::now());
    let turn = queue.take(1, gateway.timeout).await?;
    // A page that got an old picture would be too late for its changes, and need a whole one again.
    if let Origin::Live(live) = &gateway.origin
        && queued.elapsed() > FRAME
    {
        sight = sight.moved_on(&gateway, &screen.filter, &live.client.beat());
    }
    screen.stands_still = sight.speed == 0.0;
    let work = move || {
        let Changes { known, passed, parts } =
            owner.screens.changes(&sight.picture, &screen, known);
        drop(bookmarks);
        let Rect { min, max } = screen.filter.area;
        let head = json!({
            "tick": sight.picture.tick(),
            "due_unix_ms": sight.as_of_us as f64 / 1e3,
            "speed": sight.speed,
            "left_s": sight.left_s,
            "box_mm": [min.x, min.y, max.x, max.y],
            "sample_of": passed,
            "stale": sight.stale,
            "loading": sight.loading,
            "known": known.text(),
        });
        [format!("{head}\n").into_bytes(), parts].concat()
    };
    Ok(draw(&gateway, turn, (BINARY, Encoding::wanted(&headers)), work).await)
}

pub async fn density(
    State(gateway): Shared,
    headers: HeaderMap,
    mut params: Params,
) -> Result<Response> {
    let given = params.filter()?.unwrap_or_default();
    if !given.agencies.is_empty() {
        return Err(Error::invalid("agency: density is of all agencies together: leave it out"));
    }
    let mut filter = Filter::new(gateway.world(), Some(given.clone()))?;
    if filter.tests_labels() {
        return Err(Error::invalid("density takes no name, search, type, tag or min_priority"));
    }
    let grid = grid(&mut params, filter.area)?;
    if grid.area != filter.area && !filter.area.is_empty() {
        // Squares reach beyond the box, and are counted whole.
        filter = Filter::new(gateway.world(), Some(api::Filter { area: None, ..given }))?;
        filter.regions.retain(|it| gateway.world().region(*it).bounds.overlaps(&grid.area));
    }
    let at = params.at(gateway.world())?;
    let vantage = gateway.vantage(at, None)?;
    let age_max = params.count("max_age_s", AGE_S_MAX)?.map(|it| Duration::from_secs(it.into()));
    params.finish()?;
    let headcount = match &gateway.origin {
        Origin::Live(live) => live.headcount(&gateway, (&filter, grid), age_max).await,
        Origin::Replay(replay) => {
            let wanted = (&filter.regions[..], vantage.time().tick);
            replay.headcount(&gateway.mirror, wanted, gateway.timeout).await?
        }
    };
    let world = gateway.world().clone();
    let work = move || to_json(&Density::of(&world, &filter, grid, headcount)).into_bytes();
    let turn = gateway.densities.take(1, gateway.timeout).await?;
    Ok(draw(&gateway, turn, (JSON, Encoding::wanted(&headers)), work).await)
}

fn grid(params: &mut Params, area: Rect) -> Result<Grid> {
    let (columns, rows) = (params.count("columns", CELLS_MAX)?, params.count("rows", CELLS_MAX)?);
    let Some(cell_m) = params.count("cell_m", CELL_M_MAX)? else {
        let [columns, rows] = [columns, rows].map(|it| it.unwrap_or(CELLS_DEFAULT));
        return Ok(Grid { area, columns, rows });
    };
    let grid = Grid::of_squares(area, cell_m as i32 * 1_000);
    match grid.columns.max(grid.rows) {
        _ if columns.or(rows).is_some() => Err(Error::invalid("give cell_m, or columns and rows")),
        0..=CELLS_MAX => Ok(grid),
        cells => Err(Error::invalid(format!(
            "cell_m: that is {cells} cells on a side, and the most is {CELLS_MAX}"
        ))),
    }
}
