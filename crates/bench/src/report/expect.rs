//! Holds a report against a workload's `[expect]`.

use serde::Serialize;
use serde_json::Value;

/// The one figure whose absence is good news: no write stopped.
const MAY_BE_NULL: &str = ".writes_resumed_after_ms";

#[derive(Debug, Serialize)]
pub struct Expectation {
    pub path: String,
    pub bound: f64,
    /// The highest figure at the path.
    pub worst: Option<f64>,
    pub held: bool,
}

pub fn check(report: &Value, path: String, bound: f64) -> Expectation {
    let found = path
        .split('.')
        .fold(vec![report], |places, step| places.into_iter().flat_map(|at| follow(at, step)).collect());
    let worst = found.iter().filter_map(|figure| figure.as_f64()).reduce(f64::max);
    let held = worst.map_or(path.ends_with(MAY_BE_NULL) && !found.is_empty(), |worst| worst <= bound);
    Expectation { path, bound, worst, held }
}

/// In a list, a step is `*`, a position or an element's name.
fn follow<'a>(place: &'a Value, step: &str) -> Vec<&'a Value> {
    match place {
        Value::Array(list) => {
            let is_meant = |(n, element): &(usize, &Value)| {
                step == "*" || step.parse() == Ok(*n) || element["name"] == step
            };
            list.iter().enumerate().filter(is_meant).map(|(_, element)| element).collect()
        }
        Value::Object(fields) if step == "*" => {
            fields.iter().filter(|(name, _)| *name != "count").map(|(_, field)| field).collect()
        }
        _ => Vec::from_iter(place.get(step)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_worst_sample_decides_and_none_at_all_fails() {
        let report = serde_json::json!({
            "reshard_wait_ms": { "p99": null },
            "phases": [{ "name": "night", "stall": 3 }, { "name": "silent", "stall": null }, { "stall": 9 }],
            "events": [{ "writes_resumed_after_ms": null }],
        });
        let holds = |path: &str, bound| check(&report, path.into(), bound).held;
        assert!(holds("phases.*.stall", 9.0) && !holds("phases.*.stall", 8.0));
        assert!(holds("phases.night.stall", 3.0) && !holds("phases.2.stall", 3.0));
        assert!(holds("events.*.writes_resumed_after_ms", 0.0));
        assert!(!holds("reshard_wait_ms.p99", 50.0) && !holds("no.such.path", 50.0));
    }
}
