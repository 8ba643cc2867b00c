// franz-go's copier. test_transactions.py says what it does.
package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"
)

// The library gives up on a coordinator if it happens to dial a stopped node twice in a row, and no
// server has a part in that. docs/limits.md says to make a new client. Any other error ends the copier.
func main() {
	for {
		var refused *net.OpError
		err := copyRecords()
		if !errors.As(err, &refused) || refused.Op != "dial" {
			log.Fatal(err)
		}
		log.Print("making a new client: ", err)
	}
}

func copyRecords() error {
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
		return err
	}
	defer session.Close()
	// This aborts what an earlier run left open. Until then the group's offsets may be unstable.
	if _, _, err := session.Client().ProducerID(ctx); err != nil {
		return err
	}
	for round := 1; ; round++ {
		records := session.PollRecords(ctx, 500).Records()
		if err := session.Begin(); err != nil {
			return err
		}
		sent := kgo.AbortingFirstErrPromise(session.Client())
		for _, record := range records {
			session.Produce(ctx, kgo.KeySliceRecord(record.Key, record.Value), sent.Promise())
		}
		committed, err := session.End(ctx, sent.Err() == nil && round%4 != 0)
		if err != nil {
			return err
		}
		fmt.Println(map[bool]string{true: "committed", false: "aborted"}[committed])
	}
}
