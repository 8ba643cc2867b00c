import org.apache.kafka.connect.cli.ConnectDistributed;
import org.eclipse.jetty.util.component.ContainerLifeCycle;
import org.eclipse.jetty.util.thread.ShutdownThread;

/**
 * A worker of Connect's, without Jetty's shutdown hook. If that runs while Connect's own is stopping the server, it
 * destroys the server half stopped, and Connect is left waiting for its threads.
 */
public class ConnectWorker {
    public static void main(String[] words) {
        // Jetty adds its hook only once.
        ShutdownThread.register(new ContainerLifeCycle());
        Runtime.getRuntime().removeShutdownHook(ShutdownThread.getInstance());
        ConnectDistributed.main(words);
    }
}
