//! Position reports, removals and spawns with a key. All of them may safely be sent again.

use std::{collections::BTreeMap, sync::Arc, time::Instant};

use baton_client::{RowFailure, Tally, Terms, Write};

use crate::{
    Gateway,
    admission::GLANCE,
    api::{
        self,
        reports::{ROWS_MAX, Rows, Table},
    },
    calls::{Call, Since},
    error::{Code, Error, Result},
    work::blocking,
};

/// About what a row takes in memory until it is answered.
const ROW_BYTES: usize = 640;

impl Gateway {
    /// `share` stands for the table until it has memory as a batch.
    pub(crate) async fn report(
        self: Arc<Self>,
        call: Arc<Call>,
        table: impl Table,
        share: impl Sized,
    ) -> Result<api::Tally> {
        // Rows with no tick are from the moment of the call, however long they then wait.
        let dates_rows = table.is_undated() && table.row_count() > 0;
        let mut terms = self.terms(dates_rows, call.since).await?;
        // A call is let in before its first tick while the clock seems to stand still. Rows that were dated
        // then would lose to those that the call is waiting out.
        while dates_rows && terms.called.next() < call.first_tick() {
            self.client()?.time().check_running()?;
            tokio::time::sleep(GLANCE).await;
            terms = self.terms(dates_rows, None).await?;
        }
        // An empty table is a greeting, which any caller may make.
        if call.bearer.member.is_some() && table.row_count() > 0 {
            self.log_deed(&call.bearer, table.for_the_log()).await?;
        }
        let row_bytes = ROW_BYTES + table.copied_bytes();
        let bytes = table.encoded_len() + row_bytes * table.row_count().min(ROWS_MAX);
        let (memory, gateway) = (self.memory_for_batch(bytes, Some(0)).await?, self.clone());
        drop(share);
        let (reply, places, mut failures) = blocking(move || {
            let Rows { rows, tolerance_mm } = table.rows(gateway.world(), terms.called)?;
            let terms = Terms { tolerance_mm, ..terms };
            let (mut good, mut places, mut failures) =
                (Vec::with_capacity(rows.len()), Vec::new(), Failures::default());
            for (place, row) in (0..).zip(rows) {
                match row {
                    Ok(row) => {
                        good.push(row);
                        places.push(place);
                    }
                    Err(why) => failures.add(place, why),
                }
            }
            let (write, reply) = call.start(|client, ticks, caller| {
                client
                    .report_on(good, ticks.bound(Terms { caller, ..terms }))
                    .map(|(batch, reply)| (Write::Rows(batch), reply))
            })?;
            // The rows keep their memory until they end, even if their caller hangs up.
            let reply = tokio::spawn(async move {
                let tally = reply.await;
                call.on_ended(write);
                (tally, memory)
            });
            Result::<_>::Ok((reply, places, failures))
        })
        .await?;
        let (tally, _memory) = reply.await.expect("waiting for a tally does not panic");
        let Tally { applied, left_out, superseded, failures: late, .. } = tally?;
        late.into_iter().for_each(|(row, why)| failures.add(places[row], why.into()));
        let mut failures = Vec::from_iter(failures.0.into_values());
        failures.sort_by_key(|failure| failure.rows[0]);
        let endings = [("applied", applied), ("left_out", left_out), ("superseded", superseded)];
        let failed = failures.iter().map(|failure| (&failure.code[..], failure.rows.len()));
        failed.chain(endings).for_each(|(outcome, rows)| self.metrics.count_reports(outcome, rows));
        let [applied, left_out, superseded] = endings.map(|(_, rows)| rows as u32);
        Ok(api::Tally { applied, left_out, superseded, failures })
    }

    /// Rows are dated as of `since`, or else now.
    async fn terms(&self, dates_rows: bool, since: Option<Since>) -> Result<Terms> {
        if self.stopping.is_cancelled() {
            return Err(Error::stopping());
        }
        let (client, called) = (self.client()?, since.map_or_else(Instant::now, |it| it.at));
        if dates_rows {
            let earliest = since.map_or_else(|| client.earliest_date(), |it| it.earliest_date);
            client.confirm_fresh_time(self.timeout).await?;
            let terms = client.terms_for_undated(called, self.timeout);
            return Ok(Terms { called: terms.called.max(earliest), ..terms });
        }
        let now = self.confirmed_time(&Vec::from_iter(self.world().region_ids())).await?;
        Ok(Terms::new(now.tick, client.schedule(), self.timeout))
    }
}

/// By code, and by the field that the message begins with.
#[derive(Default)]
struct Failures(BTreeMap<(&'static str, String), api::Failure>);

impl Failures {
    fn add(&mut self, row: u32, Error { code, message, .. }: Error) {
        let (code, field) = (code.word(), message.split(':').next().unwrap_or_default().to_owned());
        let first = || api::Failure { rows: Vec::new(), code: code.into(), message };
        self.0.entry((code, field)).or_insert_with(first).rows.push(row);
    }
}

impl From<RowFailure> for Error {
    fn from(failure: RowFailure) -> Self {
        match failure {
            RowFailure::Rejected(why) => Self::from(why).code.because(failure),
            RowFailure::Early { .. } => Code::OutOfRange.because(format!("tick: {failure}")),
            RowFailure::Unsent(why) => (*why).into(),
            RowFailure::Unknown => Code::Unknown.because(failure),
        }
    }
}
