//! The routes of shapes and counts.

use std::mem;

use axum::{
    Json,
    extract::{Request, State},
    response::Response,
};
use baton_shapes::GEOJSON_BYTES_MAX;
use futures_util::TryStreamExt;

use super::{
    geojson::GEOJSON,
    request::json_body,
    response::{listed, streamed, to_json},
};
use crate::{
    api,
    calls::OpenCall,
    error::{Error, Result},
    gateway::Shared,
    params::Params,
};

pub async fn list(State(gateway): Shared, mut params: Params) -> Result<Response> {
    let request = api::GetShapesRequest {
        shapes: params.shapes()?,
        tick: params.tick(gateway.world())?,
        known: params.one("known")?.unwrap_or_default(),
    };
    params.finish()?;
    let part = |api::Shapes { tick, stale, version, features }| {
        let stale = to_json(&stale);
        let head = format!(
            r#"{{"type":"FeatureCollection","name":"shapes","tick":{tick},"stale":{stale},"version":{version},"features":["#
        );
        (head, features.join(","))
    };
    Ok(streamed(GEOJSON, listed(gateway.shapes(request).await?.map_ok(part))))
}

pub async fn draw(
    State(gateway): Shared,
    call: OpenCall,
    mut params: Params,
    body: Request,
) -> Result<Json<api::Revision>> {
    let (name, name_from) = (params.text("name")?, params.text("name_from")?);
    let (shape_class, agency) = (params.text("class")?, params.text("agency")?);
    params.finish()?;
    let mut arrival = json_body(&gateway, body, GEOJSON_BYTES_MAX).await?;
    let geojson = String::from_utf8(mem::take(&mut arrival.body));
    let geojson = geojson.map_err(|_| Error::invalid("it is not UTF-8 text: save it as UTF-8"))?;
    Ok(Json(
        gateway
            .draw(&call, api::DrawRequest { geojson, name, name_from, shape_class, agency })
            .await?,
    ))
}

pub async fn erase(
    State(gateway): Shared,
    call: OpenCall,
    mut params: Params,
) -> Result<Json<api::Revision>> {
    let request = api::EraseRequest { names: params.texts("name"), agency: params.text("agency")? };
    params.finish()?;
    Ok(Json(gateway.erase(&call, request).await?))
}

pub async fn count(State(gateway): Shared, mut params: Params) -> Result<Json<api::Counts>> {
    // An unknown word becomes the unspecified grouping, whose refusal lists the valid ones.
    let grouping = |word: String| {
        let known = api::Grouping::from_str_name(&format!("GROUPING_{}", word.to_uppercase()));
        known.unwrap_or_default().into()
    };
    let request = api::CountRequest {
        filter: params.filter()?,
        by: params.list("by")?.into_iter().map(grouping).collect(),
        tick: params.tick(gateway.world())?,
        // With this a display keeps its other zones' counts through a region's fault. It is off because
        // a script that overlooked `stale` would act on a wrong number. See journal/shapes.md.
        allow_stale: params.one("allow_stale")?.unwrap_or_default(),
    };
    params.finish()?;
    Ok(Json(gateway.count(request).await?))
}
