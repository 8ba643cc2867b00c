import java.net.URI;
import java.nio.charset.StandardCharsets;
import software.amazon.awssdk.services.cloudwatch.CloudWatchAsyncClient;
import software.amazon.awssdk.services.dynamodb.DynamoDbAsyncClient;
import software.amazon.awssdk.services.kinesis.KinesisAsyncClient;
import software.amazon.kinesis.common.*;
import software.amazon.kinesis.coordinator.Scheduler;
import software.amazon.kinesis.lifecycle.events.*;
import software.amazon.kinesis.processor.*;
import software.amazon.kinesis.retrieval.polling.PollingConfig;

/** KclReader STREAM APPLICATION DYNAMODB_URL fan-out|polling: prints every record, from the oldest on. */
public class KclReader implements ShardRecordProcessor {
    public static void main(String[] args) {
        var stream = args[0];
        var application = args[1];
        var standIn = URI.create(args[2]);
        var kinesis = KinesisClientUtil.createKinesisAsyncClient(KinesisAsyncClient.builder());
        var oldest = InitialPositionInStreamExtended.newInitialPosition(InitialPositionInStream.TRIM_HORIZON);
        var configs = new ConfigsBuilder(
                new SingleStreamTracker(stream, oldest),
                application,
                kinesis,
                DynamoDbAsyncClient.builder().endpointOverride(standIn).build(),
                CloudWatchAsyncClient.builder().endpointOverride(standIn).build(),
                "worker",
                KclReader::new);
        var retrieval = configs.retrievalConfig();
        if (args[3].equals("polling")) {
            retrieval.retrievalSpecificConfig(new PollingConfig(stream, kinesis));
        }
        // These concern only DynamoDB. They make it start sooner, and keep its leases on a busy machine.
        var coordinator = configs.coordinatorConfig();
        var leases = configs.leaseManagementConfig();
        if (System.getenv("KCL_DEFAULTS") == null) {
            coordinator.parentShardPollIntervalMillis(1000);
            leases.leaseAssignmentIntervalMillis(2000L).failoverTimeMillis(60_000);
            leases.workerUtilizationAwareAssignmentConfig().workerMetricsReporterFreqInMillis(2000);
        }
        new Scheduler(
                        configs.checkpointConfig(),
                        coordinator,
                        leases,
                        configs.lifecycleConfig(),
                        configs.metricsConfig(),
                        configs.processorConfig(),
                        retrieval)
                .run();
    }

    public void processRecords(ProcessRecordsInput input) {
        input.records().forEach(record -> System.out.println(StandardCharsets.UTF_8.decode(record.data())));
    }

    public void shardEnded(ShardEndedInput input) {
        try {
            input.checkpointer().checkpoint();
        } catch (Exception error) {
            throw new IllegalStateException(error);
        }
    }

    public void initialize(InitializationInput input) {}

    public void leaseLost(LeaseLostInput input) {}

    public void shutdownRequested(ShutdownRequestedInput input) {}
}
