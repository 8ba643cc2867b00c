//! Telling a stall from a change of load.
//!
//! When writes stall, the load seems to vanish, and then comes back all at once. Neither is what producers
//! offer. So a sudden fall is taken for a debt, which the burst pays, and until then the autoscaler looks
//! away. A real fall costs a few seconds of spare partitions.

/// The usual load is averaged over this long. A fall must be quicker than that to be sudden.
const USUAL_WINDOW_S: f64 = 1.0;
/// A sudden fall to this part of the usual load is a stall.
const DIP: f64 = 0.75;
/// A load of this many times the usual is a backlog, for as long as there is a debt.
const BURST: f64 = 1.15;
/// A stall is over once the load has been ordinary for this long.
const SETTLING_S: f64 = 1.0;
/// Writes resume within five seconds of any fault, so a dip that lasts longer is a real fall.
const LONGEST_DIP_S: f64 = 6.0;

#[derive(Debug, Default)]
pub(super) struct StallWatch {
    usual: f64,
    stall: Option<Stall>,
}

#[derive(Debug, Default)]
struct Stall {
    /// In units times seconds.
    debt: f64,
    dip_s: f64,
    ordinary_s: f64,
}

impl StallWatch {
    /// The stream is saving `seen` units, give or take `margin`.
    pub fn observe(&mut self, seen: f64, margin: f64, elapsed_s: f64) {
        let is_dip = seen + margin < DIP * self.usual;
        if !is_dip && self.stall.is_none() {
            self.usual += (elapsed_s / USUAL_WINDOW_S).min(1.0) * (seen - self.usual);
            return;
        }
        let stall = self.stall.get_or_insert_default();
        stall.debt += (self.usual - seen) * elapsed_s;
        stall.dip_s += if is_dip { elapsed_s } else { 0.0 };
        stall.ordinary_s =
            if is_dip || seen > BURST * self.usual { 0.0 } else { stall.ordinary_s + elapsed_s };
        // The stall was seen late, so somewhat more comes back than was seen to go missing.
        let is_paid = stall.debt < -self.usual * USUAL_WINDOW_S;
        if is_paid || stall.dip_s >= LONGEST_DIP_S || stall.ordinary_s >= SETTLING_S {
            (self.stall, self.usual) = (None, seen);
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.stall.is_some()
    }
}
