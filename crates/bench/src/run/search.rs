//! Finds the highest rate that a delivery time allows. Each trial is a whole, checked run on a new cluster.

use anyhow::Result;

use super::run;
use crate::report::{Report, Trial};
use crate::stage::Options;
use crate::workload::Workload;

/// The search ends once a rate that holds and one that does not are this close.
const PRECISION: f64 = 1.06;
const MAX_TRIALS: usize = 14;
/// It gives up when even this part of the first rate does not hold.
const LOWEST: f64 = 1.0 / 64.0;

/// The report of the fastest trial that held, or of the last if none did or it gave a wrong answer.
pub async fn find_max_rate(
    workload: &Workload,
    options: &Options,
    first: f64,
    limit_ms: f64,
    warm_up_s: Option<f64>,
) -> Result<Report> {
    let unjudged_phases = usize::from(warm_up_s.is_some());
    let workload = &warm_up_s.map_or_else(|| workload.clone(), |seconds| workload.after_warm_up(seconds));
    let (mut best, mut missed, mut scale) = (None::<Report>, None, first);
    let mut trials = Vec::new();
    loop {
        let report = run(workload, options, scale).await?;
        let (p99, is_wrong) = (report.worst_p99_ms(unjudged_phases), report.errors.wrong_answers() > 0);
        let held =
            report.errors.total() == 0 && report.failures.is_empty() && p99.is_some_and(|p99| p99 < limit_ms);
        trials.push(Trial { rate_scale: scale, p99_ms: p99, held });
        let verdict = if held { "holds" } else { "does not hold" };
        eprintln!(
            "{:.0} records/s {verdict}: p99 {} ms",
            workload.peak_rate() * scale,
            p99.unwrap_or(f64::NAN)
        );
        if is_wrong {
            return Ok(Report { trials, ..report });
        }
        *(if held { &mut best } else { &mut missed }) = Some(report);
        let [low, high] = [&best, &missed].map(|report| report.as_ref().map(|report| report.rate_scale));
        let next = next_scale(low, high);
        match next.filter(|next| trials.len() < MAX_TRIALS && *next >= first * LOWEST) {
            Some(next) => scale = next,
            None => return Ok(conclude(best, missed, trials, limit_ms)),
        }
    }
}

fn next_scale(held: Option<f64>, too_high: Option<f64>) -> Option<f64> {
    match (held, too_high) {
        (Some(low), Some(high)) => (high / low > PRECISION).then(|| (low * high).sqrt()),
        _ => held.map(|low| low * 2.0).or(too_high.map(|high| high / 2.0)),
    }
}

fn conclude(best: Option<Report>, missed: Option<Report>, trials: Vec<Trial>, limit_ms: f64) -> Report {
    let max_rate_scale = best.as_ref().map(|best| best.rate_scale);
    let mut report = Report { max_rate_scale, trials, ..best.or(missed).expect("there has been a trial") };
    report.failures.extend(max_rate_scale.is_none().then(|| format!("no rate kept p99 under {limit_ms} ms")));
    report
}
