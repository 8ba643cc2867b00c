import com.google.common.util.concurrent.ListenableFuture;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import software.amazon.kinesis.producer.*;

/**
 * KplWriter STREAM NAME AGGREGATES: writes "NAME-KEY ROUND" for 50 keys, in rounds, until its input ends. Then it prints
 * how many rounds there were, and how often it sent a record again because it did not expect its shard.
 */
public class KplWriter {
    public static void main(String[] args) throws Exception {
        var node = URI.create(System.getenv("AWS_ENDPOINT_URL_KINESIS"));
        var producer = new KinesisProducer(new KinesisProducerConfiguration()
                .setRegion(System.getenv("AWS_REGION"))
                .setKinesisEndpoint(node.getHost())
                .setKinesisPort(node.getPort())
                .setStsEndpoint(node.getHost())
                .setStsPort(node.getPort())
                .setVerifyCertificate(false)
                .setMetricsLevel("none")
                .setAggregationEnabled(Boolean.parseBoolean(args[2])));
        var inputEnded = CompletableFuture.supplyAsync(() -> new java.util.Scanner(System.in).hasNext());
        var results = new ArrayList<ListenableFuture<UserRecordResult>>();
        var rounds = 0;
        for (; !inputEnded.isDone(); rounds++) {
            for (var key = 0; key < 50; key++) {
                var name = args[1] + "-" + key;
                results.add(producer.addUserRecord(args[0], name, ByteBuffer.wrap((name + " " + rounds).getBytes())));
            }
            Thread.sleep(100);
        }
        producer.flushSync();
        var resent = 0L;
        for (var result : results) {
            resent += result.get().getAttempts().stream().filter(it -> "Wrong Shard".equals(it.getErrorCode())).count();
        }
        System.out.println(rounds + " " + resent);
        producer.destroy();
    }
}
