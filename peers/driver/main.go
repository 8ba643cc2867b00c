// The driver offers load to Kafka or NATS JetStream. A run is a series of steps, and each prints one line.
package main

import (
	crand "crypto/rand"
	"flag"
	"fmt"
	"log"
	"math"
	"runtime/debug"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var (
	system    = flag.String("sys", "kafka", "kafka or nats")
	brokers   = flag.String("brokers", "127.0.0.1:19091,127.0.0.1:19092,127.0.0.1:19093", "Kafka's bootstrap servers")
	parts     = flag.Int("parts", 16, "partitions, or for NATS streams")
	clients   = flag.Int("clients", 8, "independent producers")
	linger    = flag.Duration("linger", 0, "Kafka's linger")
	fetchWait = flag.Duration("fetchwait", 0, "if set, a Kafka consumer's fetch gathers records for this long, which is 10ms or more")
	readings  = flag.Bool("readings", false, "values are a van's JSON and not noise, and Kafka's producers compress them with zstd")
	numbered  = flag.Bool("numbered", false, "as -readings, but a value is nothing but JSON, and has a key_seq header. Only tidelog takes its topic")
	topic     = flag.String("topic", "", "an empty topic to use and to keep, in place of a new one")
	groups    = flag.Int("groups", 1, "Kafka's consumer groups, each of which reads every record")
	zipf      = flag.Float64("zipf", 0, "how unevenly a client's keys send, from 0 to below 1")
	resends   = flag.Float64("resends", 0, "with -numbered, the share of saved readings that another client sends again")
	window    = flag.Int("window", 50000, "the most unacknowledged records of one client")
	plan      = flag.String("steps", "", "a comma-separated list of RATE, FROM-TO, max, wait:RATE or search:RATE. Each takes 3 s, or as in max@5s. replay reads it all again")
	limitMs   = flag.Float64("p99", 50, "a search keeps the deliveries' p99 under so many ms")
	maxGB     = flag.Float64("maxgb", 3.5, "a max step ends after this much payload")
	nodePids  = numbersFlag("pids", "the nodes' process ids")
	nodeCores = numbersFlag("nodecores", "the nodes' cores, to report others' load on them")
)

// A backend reports back through acked and delivered.
type backend interface {
	send(client int, key, value []byte)
	close()
}

func main() {
	flag.Parse()
	// Collect rarely, so that the driver adds little to the tail.
	debug.SetGCPercent(-1)
	debug.SetMemoryLimit(8 << 30)
	*readings = *readings || *numbered
	crand.Read(noise)
	if *readings {
		fillWithReadings(noise)
	}
	keySeqs = make([]uint32, *clients*keysPerClient)
	keySeqsSaved = make([]atomic.Uint32, len(keySeqs))

	disk := probeDisk()
	b := connect()
	fmt.Printf("at %s, setup %.1fs, %s\n", epoch.Format(time.TimeOnly), time.Since(epoch).Seconds(), disk)
	whole := play(b)
	b.close()
	if !whole {
		log.Fatal("not every record was saved and read")
	}
}

func connect() backend {
	if *system == "nats" {
		return newNATS()
	}
	return newKafka()
}

// play says whether every record of the steps with a given rate was saved and read.
func play(b backend) (whole bool) {
	whole = true
	for item := range strings.SplitSeq(*plan, ",") {
		load, length := parseStep(item)
		if load == "replay" {
			b.(*kafkaBackend).replay()
		} else if load == "max" {
			_, mbPerSecond := runStep(b, "max", closedLoop, length)
			fmt.Printf("result %.0f MB/s\n", mbPerSecond)
		} else if first, isSearch := strings.CutPrefix(load, "search:"); isSearch {
			search(b, must(strconv.ParseFloat(first, 64)), length)
		} else {
			rate, isResult := strings.CutPrefix(load, "wait:")
			p99Ms, _ := runStep(b, "fixed", parseRates(rate), length)
			if isResult {
				fmt.Printf("result %.0f us\n", 1000*p99Ms)
			}
			whole = whole && !math.IsInf(p99Ms, 1)
		}
	}
	return whole
}

func parseRates(load string) rates {
	from, to, isRamp := strings.Cut(load, "-")
	if !isRamp {
		to = from
	}
	return rates{must(strconv.ParseFloat(from, 64)), must(strconv.ParseFloat(to, 64))}
}

func parseStep(item string) (load string, length time.Duration) {
	if load, length, hasLength := strings.Cut(item, "@"); hasLength {
		return load, must(time.ParseDuration(length))
	}
	return item, 3 * time.Second
}

func numbersFlag(name, usage string) *[]int {
	var numbers []int
	flag.Func(name, usage+", separated by commas", func(list string) error {
		for item := range strings.SplitSeq(list, ",") {
			number, err := strconv.Atoi(item)
			if err != nil {
				return err
			}
			numbers = append(numbers, number)
		}
		return nil
	})
	return &numbers
}

var epoch = time.Now()

func nowNs() int64 { return int64(time.Since(epoch)) }

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
