package main

import (
	"fmt"
	"math"
	"time"
)

const (
	// The search ends once a rate that holds and one that does not are this close, as that of `tidelog bench` does.
	precision = 1.06
	// All trials share one cluster, and doubling would leave it a backlog.
	stride     = 1.25
	lowestRate = 100
)

// search looks for the highest rate at which every record is delivered, with a p99 under the limit.
func search(b backend, rate float64, length time.Duration) {
	held, missed := 0.0, math.Inf(1)
	for missed/held > precision && rate >= lowestRate {
		if p99Ms, _ := runStep(b, "search", rates{rate, rate}, length); p99Ms < *limitMs {
			held = rate
		} else {
			missed = rate
		}
		rate = math.Round(nextRate(held, missed))
	}
	fmt.Printf("result %.0f records/s\n", held)
}

func nextRate(held, missed float64) float64 {
	switch {
	case held == 0:
		return missed / stride
	case math.IsInf(missed, 1):
		return held * stride
	default:
		return math.Sqrt(held * missed)
	}
}
