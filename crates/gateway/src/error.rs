//! The gateway's errors, each with its form for HTTP and for gRPC.

use axum::{
    Json,
    http::StatusCode,
    response::{IntoResponse, Response},
};
use baton_client::Failure;
use baton_protocol::{Phase, Rejection};
use serde_json::json;

use crate::ticket::Ticket;

/// Where a gRPC status has the gateway's own code.
pub const CODE_HEADER: &str = "baton-code";

const TICKET_HEADER: &str = "baton-ticket";

/// A status is a header, in which a byte may take three. nginx takes 4 KiB of headers, and gRPC 8.
const STATUS_BYTES_MAX: usize = 1_000;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    pub code: Code,
    pub message: String,
    /// Of a command whose outcome is unknown, and can be looked up later.
    pub ticket: Option<Ticket>,
}

/// `docs/gateway.md` says what each means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumIter)]
pub enum Code {
    Invalid,
    Unauthenticated,
    Forbidden,
    NotFound,
    Retired,
    Impossible,
    NotStarted,
    Paused,
    Interrupted,
    Expired,
    Overtaken,
    OutOfRange,
    TooLarge,
    NotJson,
    Exhausted,
    Inconsistent,
    Unavailable,
    Unknown,
}

impl Code {
    fn forms(self) -> (&'static str, StatusCode, tonic::Code) {
        use StatusCode as Http;
        use tonic::Code as Grpc;
        match self {
            Self::Invalid => ("invalid", Http::BAD_REQUEST, Grpc::InvalidArgument),
            Self::Unauthenticated => ("unauthenticated", Http::UNAUTHORIZED, Grpc::Unauthenticated),
            Self::Forbidden => ("forbidden", Http::FORBIDDEN, Grpc::PermissionDenied),
            Self::NotFound => ("not_found", Http::NOT_FOUND, Grpc::NotFound),
            Self::Retired => ("retired", Http::GONE, Grpc::NotFound),
            Self::Impossible => ("impossible", Http::CONFLICT, Grpc::FailedPrecondition),
            Self::NotStarted => ("not_started", Http::CONFLICT, Grpc::FailedPrecondition),
            Self::Paused => ("paused", Http::CONFLICT, Grpc::FailedPrecondition),
            Self::Interrupted => ("interrupted", Http::CONFLICT, Grpc::FailedPrecondition),
            Self::Expired => ("expired", Http::CONFLICT, Grpc::Aborted),
            Self::Overtaken => ("overtaken", Http::CONFLICT, Grpc::Aborted),
            Self::OutOfRange => ("out_of_range", Http::BAD_REQUEST, Grpc::OutOfRange),
            Self::TooLarge => ("too_large", Http::PAYLOAD_TOO_LARGE, Grpc::InvalidArgument),
            Self::NotJson => ("not_json", Http::UNSUPPORTED_MEDIA_TYPE, Grpc::InvalidArgument),
            Self::Exhausted => ("exhausted", Http::TOO_MANY_REQUESTS, Grpc::ResourceExhausted),
            Self::Inconsistent => ("inconsistent", Http::BAD_GATEWAY, Grpc::DataLoss),
            Self::Unavailable => ("unavailable", Http::SERVICE_UNAVAILABLE, Grpc::Unavailable),
            Self::Unknown => ("unknown", Http::GATEWAY_TIMEOUT, Grpc::DeadlineExceeded),
        }
    }

    pub fn word(self) -> &'static str {
        self.forms().0
    }

    pub fn because(self, message: impl ToString) -> Error {
        Error { code: self, message: message.to_string(), ticket: None }
    }
}

impl Error {
    pub fn invalid(message: impl ToString) -> Self {
        Code::Invalid.because(message)
    }

    pub fn stopping() -> Self {
        Code::Unavailable.because("the gateway is stopping")
    }

    /// Prefixes `field` to the path that the message begins with, so `at: ...` becomes `spawn.at:
    /// ...`.
    pub fn under(self, field: &str) -> Self {
        self.code.because(format!("{field}.{self}"))
    }

    /// The status that ends a stream, of which earlier parts may have had their effect.
    pub fn in_mid_stream(self) -> tonic::Status {
        tonic::Status::new(self.code.forms().2, shortened(self.message))
    }

    pub fn json(&self) -> serde_json::Value {
        let mut error = json!({"code": self.code.word(), "message": self.message});
        if let Some(ticket) = self.ticket {
            error["ticket"] = ticket.to_string().into();
        }
        json!({"error": error})
    }
}

/// Leaves out the middle, since a message begins with its field and often ends with its cause.
fn shortened(mut message: String) -> String {
    if message.len() > STATUS_BYTES_MAX {
        let from = message.floor_char_boundary(STATUS_BYTES_MAX / 2);
        let to = message.ceil_char_boundary(message.len() - STATUS_BYTES_MAX / 2);
        message.replace_range(from..to, " ... ");
    }
    message
}

impl From<baton_client::Error> for Error {
    fn from(error: baton_client::Error) -> Self {
        use baton_client::Error::*;
        let code = match error {
            NoSuchRegion(_) | NoSuchServer(_) | NotAnswered | NotAnOrder | TooLarge { .. } => {
                Code::Invalid
            }
            NoMemory(_) => Code::Exhausted,
            NotRepeatable | NotRecallable | NotForRows => Code::Invalid,
            NotAnAgency | KeyRetired | NoKey(_) => Code::Forbidden,
            Backlog => Code::Exhausted,
            Trimmed { .. } | NotRecorded(_) => Code::OutOfRange,
            NotFound(_) => Code::NotFound,
            Retired { .. } => Code::Retired,
            Inconsistent { .. } | Ambiguous { .. } | BadRecording(_) => Code::Inconsistent,
            NotRunning(Phase::NotStarted { .. }) => Code::NotStarted,
            NotRunning(Phase::Interrupted) => Code::Interrupted,
            NotRunning(_) => Code::Paused,
            Schedule(_) => Code::Impossible,
            Overtaken(_) | Recalled(_) | GivenUp | TooLate { .. } => Code::Expired,
            WrittenSince => Code::Overtaken,
            ScheduleUnconfirmed { .. } => Code::Unknown,
            NoCouncil { .. } | TooFewSeats { .. } | PauseOverrun { .. } | MayBeRunning(_) => {
                Code::Unavailable
            }
            TimedOut(_) | TimeUnknown(_) | Network(_) | Stopped => Code::Unavailable,
        };
        code.because(error)
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::NoEffect(why) => why.into(),
            Failure::Unknown(why) => {
                Code::Unknown.because(format!("it may have taken effect: {why}"))
            }
        }
    }
}

impl From<Rejection> for Error {
    fn from(rejection: Rejection) -> Self {
        let code = match rejection {
            Rejection::Replayed | Rejection::Expired => Code::Expired,
            Rejection::WrongAgency => Code::Forbidden,
            Rejection::UnknownEntity | Rejection::NoSuchShape => Code::NotFound,
            Rejection::Retired => Code::Retired,
            Rejection::Malformed => Code::Invalid,
            Rejection::OverQuota | Rejection::TooManyShapes => Code::Exhausted,
            Rejection::Impossible | Rejection::NotAsSeen => Code::Impossible,
        };
        code.because(rejection)
    }
}

/// The status of a whole call. gRPC itself gives the same statuses when a connection breaks, so the
/// code goes with it. That tells the caller that this is the gateway's own word on what happened.
impl From<Error> for tonic::Status {
    fn from(error: Error) -> Self {
        let code = tonic::metadata::MetadataValue::from_static(error.code.word());
        let ticket = error.ticket.map(|it| it.to_string().parse().expect("a ticket is ASCII"));
        let mut status = error.in_mid_stream();
        if let Some(ticket) = ticket {
            status.metadata_mut().insert(TICKET_HEADER, ticket);
        }
        status.metadata_mut().insert(CODE_HEADER, code);
        status
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        (self.code.forms().1, Json(self.json())).into_response()
    }
}
