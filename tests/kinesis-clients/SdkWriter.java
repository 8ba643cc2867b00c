import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.services.kinesis.KinesisAsyncClient;
import software.amazon.awssdk.services.kinesis.model.PutRecordsRequestEntry;

/** SdkWriter STREAM NAME: writes as sdk.mjs does, with the Java SDK's asynchronous client on its defaults. */
public class SdkWriter {
    public static void main(String[] args) throws Exception {
        var inputEnded = CompletableFuture.supplyAsync(() -> new java.util.Scanner(System.in).hasNext());
        var rounds = 0;
        try (var kinesis = KinesisAsyncClient.create()) {
            for (; !inputEnded.isDone(); rounds++) {
                var round = rounds;
                var records = IntStream.range(0, 50).mapToObj(key -> record(args[1] + "-" + key, round)).toList();
                var answer = kinesis.putRecords(it -> it.streamName(args[0]).records(records)).get();
                if (answer.failedRecordCount() > 0) {
                    throw new IllegalStateException(answer.toString());
                }
                Thread.sleep(100);
            }
        }
        System.out.println(rounds + " 0");
    }

    static PutRecordsRequestEntry record(String key, int round) {
        return PutRecordsRequestEntry.builder().partitionKey(key).data(SdkBytes.fromUtf8String(key + " " + round)).build();
    }
}
