package main

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/IBM/sarama"
)

// A member of a group. It prints its records as the readers in programs.py do.
func readWithSarama(brokers []string, topic, group, policy string) {
	config := sarama.NewConfig()
	if policy == "earliest" {
		config.Consumer.Offsets.Initial = sarama.OffsetOldest
	}
	member, err := sarama.NewConsumerGroup(brokers, group, config)
	must(err)
	for {
		if err := member.Consume(context.Background(), []string{topic}, printer{}); err != nil {
			log.Print(err)
			time.Sleep(time.Second)
		}
	}
}

type printer struct{}

func (printer) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (printer) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (printer) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for it := range claim.Messages() {
		fmt.Println(it.Partition, it.Offset, string(it.Key), string(it.Value))
		session.MarkMessage(it, "")
	}
	return nil
}
