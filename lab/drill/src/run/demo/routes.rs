//! What the demo adds to its gateway. `baton gateway` has none of these routes, and a real server
//! has no means to obey them.

use std::sync::{Arc, Mutex, MutexGuard};

use baton_gateway::{
    Role, Routes,
    axum::{
        Json,
        extract::{Path, State},
        http::StatusCode,
        routing::{get, post},
    },
};
use serde::Serialize;
use serde_json::{Value, json};

use super::{actions::DemoAction, now_us};

/// Where the page and the demo leave word for each other. The page reads it as JSON.
#[derive(Default, Serialize)]
pub(super) struct Notices {
    /// The actions that cannot be started now.
    pub busy: Vec<DemoAction>,
    /// A sentence for each thing that is being done to the world.
    pub doing: Vec<String>,
    pub finishing: bool,
    /// The world is about to stop, and only the audit is left.
    pub over: bool,
    pub verdict: Option<Conclusion>,
    #[serde(skip)]
    pub asked: Option<DemoAction>,
    /// When a page last read this.
    #[serde(skip)]
    pub read_us: Option<i64>,
}

#[derive(Serialize)]
pub(super) struct Conclusion {
    pub ok: bool,
    pub summary: String,
}

#[derive(Clone, Default)]
pub(super) struct Board(Arc<Mutex<Notices>>);

impl Board {
    pub fn lock(&self) -> MutexGuard<'_, Notices> {
        self.0.lock().expect("no thread panics at the board")
    }

    pub fn routes(&self) -> Routes {
        Routes::default()
            .route(Role::View, "/demo", get(read))
            .route(Role::Control, "/demo/finish", post(finish))
            .route(Role::Control, "/demo/{action}", post(ask))
            .with_state(self.clone())
    }
}

async fn read(State(board): State<Board>) -> Json<Value> {
    let mut notices = board.lock();
    notices.read_us = Some(now_us());
    Json(json!(*notices))
}

async fn finish(State(board): State<Board>) -> StatusCode {
    board.lock().finishing = true;
    StatusCode::ACCEPTED
}

async fn ask(
    State(board): State<Board>,
    Path(action): Path<DemoAction>,
) -> Result<StatusCode, (StatusCode, Json<Value>)> {
    let mut notices = board.lock();
    let message = if notices.finishing {
        "The demo is finishing."
    } else if notices.asked.is_some() || notices.busy.contains(&action) {
        "One thing at a time: try again in a moment."
    } else {
        notices.asked = Some(action);
        return Ok(StatusCode::ACCEPTED);
    };
    Err((StatusCode::CONFLICT, Json(json!({"error": {"code": "impossible", "message": message}}))))
}
