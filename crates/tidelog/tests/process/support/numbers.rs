//! Records that are just numbers, for tests that know exactly what a stream should hold.

use std::ops::Range;

use serde_json::json;

use super::TestCluster;

const KEYS: u32 = 1000;

/// A line for `produce`.
pub fn numbered(number: u32) -> String {
    format!("{}\n", json!({"key": format!("van-{}", number % KEYS), "value": number.to_string()}))
}

impl TestCluster {
    #[track_caller]
    pub fn save_numbers(&self, numbers: Range<u32>) {
        let answers =
            self.tidelog("produce s --json").input(numbers.clone().map(numbered).collect::<String>()).lines();
        assert_eq!(answers.iter().filter(|answer| answer["outcome"] == "saved").count(), numbers.len());
    }

    /// The numbers up to the stream's end, sorted, and the last checkpoint. Each key's must come in order.
    #[track_caller]
    pub fn read_numbers(&self, checkpoint: Option<&str>) -> (Vec<u32>, String) {
        let from = checkpoint.map_or(String::new(), |token| format!("--checkpoint {token}"));
        let lines = self.tidelog(&format!("consume s --json --until-end {from}")).lines();
        let mut numbers: Vec<u32> =
            lines.iter().filter_map(|it| it["value"].as_str()?.parse().ok()).collect();
        numbers.sort_by_key(|number| number % KEYS);
        assert!(numbers.is_sorted_by_key(|number| (number % KEYS, *number)), "a key is out of order");
        numbers.sort_unstable();
        (numbers, lines.last().unwrap()["checkpoint"].as_str().unwrap().into())
    }
}
