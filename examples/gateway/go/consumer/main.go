// A member of a group that prints each reading as `VAN NUMBER VALUE`. See docs/gateway.md.
//
//	go run ./consumer BROKERS TOPIC GROUP
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	if len(os.Args) != 4 {
		log.Fatal("usage: consumer BROKERS TOPIC GROUP")
	}
	client, err := kgo.NewClient(
		kgo.SeedBrokers(strings.Split(os.Args[1], ",")...),
		kgo.ConsumeTopics(os.Args[2]),
		kgo.ConsumerGroup(os.Args[3]),
		kgo.AutoCommitMarks(),
	)
	if err != nil {
		log.Fatal(err)
	}
	defer client.Close()

	running, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	for running.Err() == nil {
		fetches := client.PollFetches(running)
		if err := fetches.Err(); err != nil && running.Err() == nil {
			log.Print(err)
		}
		fetches.EachRecord(func(record *kgo.Record) {
			// After a crash, what was not committed comes again. To count a reading once, store its number with the van's
			// total, and skip any that is not higher.
			fmt.Printf("%s %s %s\n", record.Key, number(record), record.Value)
			client.MarkCommitRecords(record)
		})
	}
}

func number(record *kgo.Record) string {
	for _, header := range record.Headers {
		if header.Key == "key_seq" {
			return string(header.Value)
		}
	}
	return "-"
}
