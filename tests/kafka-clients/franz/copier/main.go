// franz-go's copier. test_transactions.py says what it does.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

func main() {
	ctx, source, target := context.Background(), os.Args[2], os.Args[3]
	session, err := kgo.NewGroupTransactSession(
		kgo.SeedBrokers(strings.Split(os.Args[1], ",")...),
		kgo.WithLogger(kgo.BasicLogger(os.Stderr, kgo.LogLevelWarn, nil)),
		kgo.TransactionalID(target),
		kgo.ConsumerGroup(target),
		kgo.InstanceID("only"),
		kgo.ConsumeTopics(source),
		kgo.FetchIsolationLevel(kgo.ReadCommitted()),
		kgo.DefaultProduceTopic(target),
	)
	if err != nil {
		log.Fatal(err)
	}
	// This aborts what an earlier run left open. Until then the group's offsets may be unstable.
	if _, _, err := session.Client().ProducerID(ctx); err != nil {
		log.Fatal(err)
	}
	for round := 1; ; round++ {
		records := session.PollRecords(ctx, 500).Records()
		if err := session.Begin(); err != nil {
			log.Fatal(err)
		}
		sent := kgo.AbortingFirstErrPromise(session.Client())
		for _, record := range records {
			session.Produce(ctx, kgo.KeySliceRecord(record.Key, record.Value), sent.Promise())
		}
		committed, err := session.End(ctx, sent.Err() == nil && round%4 != 0)
		if err != nil {
			log.Fatal(err)
		}
		fmt.Println(map[bool]string{true: "committed", false: "aborted"}[committed])
	}
}
