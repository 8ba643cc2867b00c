package main

import (
	"math"
	"time"
)

const (
	// A limit is found once the rates on either side of it are within this ratio.
	closeEnough = 1.12
	lowestRate  = 100
)

// trials holds the acknowledgements' p99, in ms, at each rate that has been tried.
type trials map[float64]float64

// search looks for the highest rates that keep p99 under 250 ms and under 50 ms, for as long as the budget lasts.
func search(b backend, rate float64, length time.Duration) {
	tried := trials{}
	for fits(length) {
		tried[rate] = runStep(b, "search", rate, length)
		if rate = tried.next(); rate < lowestRate {
			return
		}
	}
}

// next doubles, halves or bisects, for the limit of which least is known. It returns 0 once both are found.
func (tried trials) next() (rate float64) {
	widest := closeEnough
	for _, limitMs := range []float64{250, 50} {
		held, missed := tried.around(limitMs)
		if missed/held <= widest {
			continue
		}
		widest = missed / held
		switch {
		case held == 0:
			rate = missed / 2
		case math.IsInf(missed, 1):
			rate = held * 2
		default:
			rate = math.Round(math.Sqrt(held * missed))
		}
	}
	return rate
}

// around returns the highest rate that kept under the limit, and the next one above it that was tried.
func (tried trials) around(limitMs float64) (held, missed float64) {
	for rate, p99Ms := range tried {
		if p99Ms < limitMs {
			held = max(held, rate)
		}
	}
	missed = math.Inf(1)
	for rate := range tried {
		if rate > held {
			missed = min(missed, rate)
		}
	}
	return held, missed
}
