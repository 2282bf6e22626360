//! Prints measured figures beside their targets.

use std::time::Duration;

use serde::Serialize;

/// One figure, measured once or in each round. Less is better.
#[derive(Serialize)]
struct Row {
    figure: &'static str,
    unit: &'static str,
    target: Option<f64>,
    worst: f64,
    rounds: Vec<f64>,
}

#[derive(Default, Serialize)]
pub struct Report(Vec<Row>);

impl Report {
    pub fn add(
        &mut self,
        figure: &'static str,
        value: f64,
        unit: &'static str,
        target: Option<f64>,
    ) {
        match self.0.iter_mut().find(|row| row.figure == figure) {
            Some(row) => {
                row.worst = row.worst.max(value);
                row.rounds.push(value);
            }
            None => self.0.push(Row { figure, unit, target, worst: value, rounds: vec![value] }),
        }
    }

    pub fn add_time(&mut self, figure: &'static str, value: Duration, target_ms: Option<f64>) {
        self.add(figure, value.as_secs_f64() * 1e3, "ms", target_ms);
    }

    pub fn add_count(&mut self, figure: &'static str, count: u64, target: Option<f64>) {
        self.add(figure, count as f64, "", target);
    }

    pub fn print(&self, json: bool) {
        if json {
            return println!("{}", serde_json::to_string(self).expect("figures are plain data"));
        }
        let width = self.0.iter().map(|row| row.figure.len()).max().unwrap_or(0);
        println!("{:width$}  {:>13}  {:>13}  {:>10}", "", "best", "worst", "target");
        for Row { figure, unit, target, worst, rounds } in &self.0 {
            let show =
                |value: f64| format!("{value:.*} {unit:2}", if unit.is_empty() { 0 } else { 2 });
            let best = show(rounds.iter().copied().fold(*worst, f64::min));
            let verdict = target.map_or_else(String::new, |target| {
                format!("{target:>7} {unit:2}  {}", if *worst <= target { "met" } else { "MISSED" })
            });
            println!("{figure:width$}  {best:>13}  {:>13}  {verdict}", show(*worst));
        }
    }
}
